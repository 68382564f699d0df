# Newcomers took the servers from viewers who paused for long

**Found by:** A model, as an independent tester of the fixes for 3.0.0.

**How it showed.** 60 viewers who shared nothing paused for 65 s, and newcomers filled the servers. On real processes 5 or 6 did not get their picture back before the run ended.

**Cause.** A server's standby lapsed after 40 s. Only the hub's account counted longer pauses.

**Fix.** At a pause the node notes the viewer's part of the server streams that it leads for the title. It tells each holder the sum, and a server keeps what all nodes have told it, or its standbys if those are more.
The standby stays, because it takes effect at once and that word comes up to two seconds later.

**What was not done.** Adding paused viewers to a node's exposure would count them in the room for one node's failure, though every node's viewers may play again.
A standby as long as the pause would be lost with its server, and a viewer who comes to a node paused would have none.

**Cost.** Newcomers get less of a server: 57 watch on average in the test, where 83 did (simulated). A crowd that shared a stream counts for little, though it may scatter when it plays again. It then has the pool and the room for a failure.

**Test.** `tests/scenarios/old-bugs/long-pause-loses-its-server.toml`: the longest wait fell from 36.5 s to 19 ms.
