# The first recorder back wrote slates over its twin's backlog

**Found by** a tester (a model), by reading. An engineer (a model) showed it on real processes.

**How it showed.** Two servers were down. One recorder went away, and the other later, with more backlog. The servers and the first recorder came back 8 s before the second. All that only the second had became slates, with spares and without them. Spares did the same by themselves after two minutes.

**Cause.** Only a recorder that had taken a feed over waited, and only for a fixed time. Nothing said who had a backlog, since bids are in the memory of the servers, whose absence makes one.

**Cure.** The order lists its holders. A recorder that is behind the air notes until when it has pictures, 10 s ahead, every 5 s. One that is replaced is listed too.
Any recorder that lacks some of a block, and was not listening then, waits until each holder of it has bid. The voters say who has, and the bids decide the rest.

| The holder | Is awaited |
|---|---|
| Noted a backlog | Until `disks-gone`, or until the one that waits has 384 MB of pictures, so that a longer wait would lose some |
| Was only replaced | For two minutes, since the store may have been away too |

| Weighed or tried | Why not |
|---|---|
| Wait for whoever has no claim in the store (weighed) | A recorder signs in before it has read its spool, and a dead one's claim lasts for seconds |
| Wait for each holder until it has caught up (weighed) | Two holders of one dropout would wait for each other |
| Always wait as long as memory lasts (weighed) | The plain loss of both recorders would stall viewers for many minutes |
| Let every holder write slates (tried) | Four recorders in step stored a gap no faster than the air, on a starved machine. Now one that the order does not name writes only blocks of which it has pictures, and nobody waits for one that has no more |

**Cost, as planned.** If a recorder is lost for good with a backlog, and no other has those pictures, viewers at the edge stall until `disks-gone`, or for 8 minutes at 6 Mbit/s. `kvod status` names it. A recorder that is behind writes to the store every 5 s.

**Left.** Blocks are stored in order, and one that has been shown never changes. So once the waiting recorder's memory is nearly full, either the backlog or the new feed is lost, and we keep the feed. A cure would mend the ordinary edition from a late spool, which is a new design.
If the store is away as well as the servers, no backlog is noted: spares wait two minutes, and a twin only for a bid that the servers remember. `Duty.ExpectedToFail*` has both limits of the spares.

**Tests.** `test_the_recorder_that_is_back_first_writes_no_slates_over_its_twins_backlog` failed before, both ways. `Duty.ABacklogThatHasBeenNotedIsAwaitedWhileThatLosesNothing` has the limits.

**Since replaced** by [mends](a-gap-is-mended.md), which cure what was left.
