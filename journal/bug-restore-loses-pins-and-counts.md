# After a restore, one pin erased all other pins and counts

**Found by:** A model, as a tester of 4.0.0 on real processes.

**How it showed.** 30 s after a restore at a quiet hour, `kvod flash` listed no pin and no count. One `flash pin` then erased them on the nodes too.

**Cause.** A node put the value back only when it had new viewing to add. The command began an empty one, and nodes adopted that.

**Fix.** A node puts the value back as soon as it misses it. That alone, which we wrote first, leaves ten seconds in which a command can come first.
So the value also says when it was begun. A node that finds one begun later than its own merges the two.

**What it leaves.** An `unpin` in those ten seconds found no pin, and the pin then came back. [That was cured later](bug-unpin-after-a-restore-was-undone.md).

**Test.** `Limits.TheMostCountsAndPinsComeBackAfterALossEvenIfSomebodyPinsFirst`.
