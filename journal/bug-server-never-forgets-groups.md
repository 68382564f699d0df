# A server never forgot a group that a node had joined

Found by a model, as an independent tester of 2.0.0.

**How it showed.** Its memory grew by 25 to 40 bytes for each join, and its thread got steadily busier.

**Cause.** Every receiver has a model of its line, which lists the groups that it hears. Only pacing prunes that list, and only boxes' lines are paced.

**Fix.** On the core, groups are not listed.

**Cost.** None.

**Test.** `Receiver.OnTheCoreKeepsNothingOfAGroupThatItHasLeft`.
