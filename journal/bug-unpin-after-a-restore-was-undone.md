# An unpin just after a restore was undone

Found by a model, by reading its cure for [lost pins](bug-restore-loses-pins-and-counts.md).

**Cause.** The command erased a pin from an empty value, which left no trace. A node then merged in the pins that it remembered.

**Fix.** The value keeps its last 1,000 unpins, and they overrule what a node remembers. That costs up to 8 kB.

**Test.** `Limits.TheMostUnpinsJustAfterALossAreNotUndone`.
