# A new server at a dead one's address was counted twice

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Until the dead server's entry lapsed, about a third of new films were published on two disks.

**Cause.** Uploads went by address alone.

**Fix.** Each request to the film service names the server that it is meant for, and another refuses it.

**Cost.** Nothing.

**Test.** `ANewServerAtADeadOnesAddressCountsOnce` in keeper_test.cpp.
