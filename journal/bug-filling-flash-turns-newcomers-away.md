# A node refused newcomers while it filled its flash

**Found by:** A model, in simulated evenings 870248 and 870299.

**How it showed.** Nodes with 66 s of synch buffer sent 40 streams each. From the moment that they began to fill their drives they refused newcomers, 5,497 times in 100 s. With no flash they refused none needlessly.

**Cause.** A node keeps 0.9 s of buffer for each feed, and refuses newcomers beyond that. Fills took an eighth of what the servers had to spare, whatever the buffer.

**Fix.** They take an eighth of that or of the buffer's room, whichever is less.

**Cost.** A node whose buffer is nearly all needed for its feeds fills slowly, or not at all. That takes less than about a second of buffer for each viewer, where Friday has 40.

**Test.** `old-bugs/filling-flash-turned-newcomers-away.toml`. In 870248 the needless refusals of the first 30 s fell from 167 to 9, and [the rest remain](bug-evenings-that-still-fail.md).
