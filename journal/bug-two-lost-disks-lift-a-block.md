# Two lost store disks lifted a block that the nodes remembered

**Found by:** A model, as an independent tester of the operator's tools.

**How it showed.** One member was down at the block, and the other two then lost their disks. The subscriber played, and `status` passed.

**Cause.** Nodes gave orders back only to a store with a new name. This one kept its name, so they dropped their copies.

**Fix.** A node also gives the same store any order of the last three and a half days that it lacks.

**What would not work.** Giving back every order. A subscriber who is unblocked and then forgotten leaves no trace after a week, and a node that had been off for that long would block them again.

**What the cure broke.** A second tester damaged one recent order in a store of one member. Merging into it failed at every try, so the node never read the list again, and no later block acted.
Such an order is now passed over (`Keeping.AnOrderThatCannotBeReadHoldsUpNoOther`).

**Cost.** One more scan of the orders each time that a node takes up the store again.

**Test.** `test_a_block_outlasts_the_loss_of_the_two_disks_that_held_it`.
