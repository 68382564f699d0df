# Loss that a whole stream shares was repaired box by box

**Found by:** A model, in [a race of the ways to repair](racing-the-ways-to-repair.md).

**How it showed.** On real processes: `one-stream` on one access node at 300 kbit/s, with `network.plant.shared_loss=0.01`, on three to six cores beside a full test run. The node was late, and admitted 3,500 to 3,900 of the 4,000.
Two runs of four were clean, with under 90 requests for repair a second. In the other two, one before nodes measured their strain and one after, requests rose to 1,000 a second and play had collapsed when the run ended 10 s later.
One run without shared loss had no gap, but only 3,100 viewers. The boxes were short of processor time too, so the cause is not proved.

**Cause.** A block that parity cannot mend makes every box ask, and each was answered alone.

**Fix.** What eight riders, and a sixteenth of the group, have each asked for goes once to the group. Their own asks for it are dropped, as are those that cross it. A box that loses that too is answered alone.
Each rider counts once for a block, so a few bad lines or lying boxes load no other line.

**Cost.** A tally for each block that a group of eight or more asks for, and up to one more stream on its lines while it is resent.

**Test.** `SharedLoss.*`.
