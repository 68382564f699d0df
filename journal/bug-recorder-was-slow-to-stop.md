# A recorder was slow to stop

**Found by** a tester (a model).

**How it showed.** With the store or the servers away, a recorder took 14 to 65 s to exit on SIGTERM.

**Cause.** It joined its threads one after another, and each might wait 10 s for the store, or 2 s for each server. And one that was behind the air did not look for a stop until it had caught up.

**Cure.** It looks for a stop at each block. And it exits 2 s after it is told to, whether or not its threads have ended. It is made to be killed at any moment, and its spools are written ten times a second. To hand a stop token to every call would have changed the catalog, the claims and ingest's publishing, and one forgotten call would bring the bug back.

**Test.** `test_a_recorder_stops_when_it_is_told_to_though_every_other_node_hangs`. That case took 32 s before, and takes 2.0 s. `Take.StopsThoughItIsFarBehindTheAir` was written later, and fails without the look at each block.
