# `status` could pass while no save was stored

**Found by:** A model, in a record of clients under faults.

**How it showed.** On starved cores no save was acknowledged for 76 s. No node had a fault for that in itself.

**Cause.** Nodes reported only whether the store could be read. A save also needs the members' agreed date, a write that finishes in time, and a value that can be decoded.

**Fix.** An access node judges by the outcome: `saves_failing`, once it has passed on saves for 10 s and had no answer to any.

**Cost.** None.

**Test.** `Saves.ANodeWhoseSavesAreNotStoredHasAFaultUntilOneIs`, and `test_nodes_that_cannot_reach_the_store`.
