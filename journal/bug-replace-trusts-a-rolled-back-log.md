# `store replace` trusted a log that had been rolled back

**Found by:** A model, by reading, as an independent tester of 2.0.0.

**How it showed.** At a cold start, one member could be moved while the two others waited with logs. If one of those had been rolled back and the other lagged, a save was left only on the disk that was given up.

**Cause.** Any waiting member with a readable log counted as having its data.

**Fix.** While the old member's guard answers, both others must serve. By then they have compared their logs with its own, or have passed its barrier.

**What it leaves.** If the old member is gone and the store is down, no fix is possible. A rolled-back disk and a lagging one are, byte for byte, those of a store in which the save was never made, and a refusal would leave no way to start.
That is the loss of two disks, which the store does not survive.

**Cost.** Such a move waits until the store has started.

**Test.** `Replace.TrustsNoWaitingMembersLogWhileTheOldMemberCanStillBeAsked`. The state lasts only while logs are copied, so it was not staged on real processes.
