# Loss that a whole stream shares is repaired box by box

**Found by:** A model, in [a race of the ways to repair](racing-the-ways-to-repair.md). It is still open, and no cure has been built.

**How it showed.** On real processes: `one-stream` on one access node at 300 kbit/s, with `network.plant.shared_loss=0.01`, on three to six cores beside a full test run. The node was late, and admitted 3,500 to 3,900 of the 4,000.
Two runs of four were clean, with under 90 requests for repair a second. In the other two, one before nodes measured their strain and one after, requests rose to 1,000 a second and play had collapsed when the run ended 10 s later.
One run without shared loss had no gap, but only 3,100 viewers. The boxes were short of processor time too, so the cause is not proved.

**Suspected cause.** A block that parity cannot mend makes every box ask, and each is answered alone.

**What to try.** One multicast resend once several riders have asked for the same packet.

**Test.** `SharedLoss.ExpectedToFailAPacketThatAllRidersLostIsSentAgainOnce`.
