# What the store and a container run out of

A model read 5.0.0 against other projects' known bugs. It showed two of these on real processes, and listed the others as guesses.

## All members' disks fill

Status blamed an unreachable member, and offered an empty folder as the cure. Room was checked only while both others ran, and a guard whose writes failed exited, so nobody was left to say why.

Every guard now reports its room. Status gives notice while the disk could not take a second database and four log files, and fails under one log file. A guard whose disk is full outlives its errors, and tries again each second.

To start no etcd on a full disk would be simpler. But the others may have chosen that member to start with, and etcd can run on in the log file that it has.

Tests: `test_members_whose_disks_are_all_full`, `Health.GivesNoticeOfADiskThatFills*`.

## Cores and memory

Nodes counted their cores by affinity, and the doctor and the gateway took the machine's memory. `base/os/resources` now gives both, within the limits of the process's control groups and all above them.

Two access nodes had a quota of 0.15 of a core each, 1,000 viewers asked to watch, and one node was killed. Each program was run once, on two cores.

| | Let in | A node's use of a core | Stalls | Frames in gaps |
|---|---|---|---|---|
| 5.0.0 | 1,000 | 0.15 | 781 | 78,909 |
| Strain counted against the quota | 162 | 0.08 | 0 | 0 |

The doctor and the gateway's cache were not tried under a real memory limit.

The meter of a shared machine still goes by affinity. It adds up all of a cluster's processes, and those may each have a quota of their own. So nodes that share one container's quota do not see each other's use of it.

Tests: `GroupLimits.*`.

## etcd

These were tried on one etcd 3.4.23 with TLS, on two cores, once each.

**A request that is too large.** Up to 512 KB over its limit, etcd refuses it as invalid. Beyond that its gRPC library does, with the code of a busy member, and kvod retried until its patience ended and then said that the store did not answer. It is now a refusal at once (`Grpc.TakesARequestThatIsTooLargeForARefusal`).

**Starved watches** are real, but not by kvod's ways of reading. A watch ran through the JSON gateway, as kvod's do, beside readers that each fetched 1 MB without pause for 8 s.

| Readers | Worst lag of the watch, if they use the gateway | If each has its own gRPC connection |
|---|---|---|
| 8 | 0.14 s | 0.05 s |
| 32 | **8.15 s** | 0.28 s |

The gateway has one inner connection for all its clients. kvod's transactions and scans go by gRPC. Only a guard's comparison of two databases reads much through the gateway, a page at a time. Nothing was changed.

**The file never shrinks**, but neither does it grow. Three rounds of writing 50 MB, erasing it and compacting left it at 68 MB each time. A defragmentation made it 1.4 MB.
That is not built in. It stops the member while it runs, needs room for a second file just when room is short, and gives the file a new inode, so the member counts as [a copy](a-copy-waits-for-the-third-member.md) until it is checked.
