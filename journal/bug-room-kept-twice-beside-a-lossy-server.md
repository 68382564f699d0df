# Controls waited beside a lossy server, though the other had room

**Found by:** A model, in simulated evenings 870053 and 870144. [One reservation for each session](one-reservation-for-each-session.md) has its cure.

**How it showed.** One of two servers of 750 streams lost 30%. The other took over, sent 415, and granted no more controls. They waited for up to 9.5 s, until the fault ended.

**Cause.** A server lets controls use its room for a failure once a node says that a server is lacking. Nodes said so only of one that was down, and not of one that they had left for losing film.

**The cure that we undid.** Nodes said so of both, and both evenings passed. A tester, also a model, then made one server lose film to one node for 6 s, on real processes. That was mended, a crowd jumped, and another server died. One viewer had gaps for 7 to 13 s in three runs of five, and in none of three without the cure. That proves nothing, but the code bears it out: a server that has been told that one is lacking lets controls use its room until that room is free again, which on a full server is never. Gaps after a single failure are worse than a wait with the picture moving.

**Test.** `test_controls_do_not_wait_beside_a_lossy_server_while_another_has_room`.
