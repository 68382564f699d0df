# Servers kept more room for a node's failure than they had

Found by a model, as an independent tester of 2.0.0.

**How it showed.** With no fault, and servers sending 12 of 120 streams, jumps waited 60 s and newcomers were refused. The checker passed it.

**Cause.** A node said that its failure would cost a stream for each second of phase that had a viewer. Servers took that off the ceiling for controls with no bound, and the checker believed their word that they had no room.

**Fix.** A node counts the streams that it sends for the title, if those are fewer. Servers keep this room from newcomers only. The checker also judges room from what was sent.

**Cost.** Controls could use the servers' room for an access node's failure, [until that was bounded instead](bug-controls-spend-the-servers-room.md).

**Test.** `tests/scenarios/hard/room-larger-than-the-server.toml`: jumps take 95 ms, and nobody is refused.
