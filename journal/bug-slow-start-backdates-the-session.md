# A line that had been slow left the box's clock behind

**Found by:** A model, as an independent tester of that cure.

**How it showed.** A box opens behind 4 s of queue on the way down, and the line recovers. Its jump then lost to what another screen had done 2 s before.

**Cause.** [The allowance for a slow line](bug-slow-line-saves-nothing.md) cancelled the clock's error exactly, so no node ever corrected it.

**Fix.** A save has the allowance only once it has waited half a second. On a quick line its first try is refused, which sets the clock right.

**Cost.** Half a second more for each save on a slow line.

**Test.** `Saves.ALineThatWasSlowOnTheWayDownLeavesNoClockBehind`.
