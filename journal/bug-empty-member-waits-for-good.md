# An empty member with an old cluster file waited for good

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Two members had moved, and the third lost its disk. Its cluster file named only itself rightly, so it never joined, though the others were calling it.

**Cause.** A guard learned the members' addresses only by asking, and it had nobody to ask.

**Fix.** A guard that finds another with an outdated placement sends it the present one. It does so only if the third agrees, so that a member which outlived its store cannot take over a new one.

**Cost.** None.

**Test.** `Upkeep.AnEmptyMemberWhoseFileNamesOnlyItselfIsToldWhereTheOthersAre`.
