# Waiting controls took the streams that a dead node had freed

**Found by:** A model, while mending [another bug](bug-controls-spend-the-servers-room.md).

**How it showed.** A class scattered until the servers were full, and its node was killed. On 11 seeds of 20, viewers still stalled or had gaps over 5 s later (simulated).

**Cause.** A server forgot a dead node at once: its streams, and the room that was kept for it. The first boxes to land had a picture from one shared stream, and brought jumps that had been waiting.
Those took ten of the freed streams, each with a start at seven times the rate, 0.2 s before the other boxes came. The last of them then found no stream, or no spare to build a lead from.

**Fix.** For 3 s a server keeps what the node had said that its viewers would need, less what they have asked for. Meanwhile it starts no control's stream if it is past the ceiling for controls, even in trade for another.

**What failed, and wrong guesses.** We took it for a want of spare capacity alone. Not asking a second holder for a block that is queued at the first changed nothing (12 of 20). Keeping the streams, but not the spare, left 3 seeds of 30 with one stall each.

**Cost.** On servers that are nearly full, a jump can wait 3 s more after an access node fails. No streams.

**Test.** `NodeDiesInAStorm.*`, on ten seeds and for every promise. The scenario passes on seeds 1 to 30.
