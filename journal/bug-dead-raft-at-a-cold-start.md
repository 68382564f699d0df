# A member whose Raft was dead stopped a cold start

**Found by:** A model, in a review of the fixes to the store.

**How it showed.** One of the two members that start first could not sync its log. They elected nobody, and the third waited for them for good.

**Cause.** An etcd counted as stuck only if another applied writes, and with no quorum none does.

**Fix.** A member that has applied nothing for 10 s since its start stops, if the third is waiting, and both of the pair count a false start. Members with the fewest start first, so each pair gets its turn, with longer patience each time.
The first version hung in the test: a process that waits for its disk cannot be reaped, and the guard waited for that. It now stands as a failing member meanwhile, which only lends its log.
An independent tester then found the same wait where an etcd hangs after it has worked, while the third member is rejoining. The rule now holds there too, after a minute.

**Cost.** About 15 s for each pair that fails, and 0.25 s for each MB.

**Test.** `OneBadMember.WhoseRaftIsDeadAtAColdStartLeavesItToTheOtherTwo`, and `OneBadMember.ThatHangsWhileTheThirdWaitsToRejoinIsRestarted`.
