# A returning store member gets its log before etcd starts

## The problem

Raft counts on a member to remember what it acknowledged. With bare etcd 3.4, let member 2 lag, commit
a write on 0 and 1, kill both, give 1 an empty or older disk, and start 1 and 2. They elect a leader
and the write is gone, with no error anywhere. `ForgottenWrite.IsLostWithoutTheGuard`
does exactly that, for both kinds of disk. An old disk looks like any other, so the guard has to treat
every start as suspect. The rule is that such a member catches up before it votes or answers.

## Options

**A barrier alone.** Built in `b4420b1`, last seen whole in `fe56ff1`, and replaced. Before its etcd
started, the returning member had the other two commit a write, so that both held all that it ever
acknowledged. Then it started as a voter and caught up. With no quorum, the longest log and one partner
started, and the partner elected it at once. The argument was that such a vote can only go to a
complete log, and no test lost a write. But that is a different promise from the rule, and we were
wrong to accept it in the rule's place. `WrongDisk.ElectsNobodyIfTheLeaderDiesWhileItCatchesUp` stops
a member with under half of 48 missed megabytes and kills the leader: under that guard the member
elected the third, with an empty disk and with an old one. `DoesNotElectTheLongestLogBeforeItHasIt`
shows the same with no quorum.

**Remove, wipe, add as a learner, promote.** The starting design, and never built, so these costs are
on paper. Since no start can be trusted, every restart copies the whole database. Member ids change,
so recovery with no quorum must work out who the voters are from logs that may end in the middle of a
membership change. And it does nothing for that recovery, where no quorum can add a learner, so the
partner would still vote before it had caught up.

**`--force-new-cluster` on the longest log**, for recovery with no quorum. Not built either: it leaves
a one-voter store that acknowledges writes held on one disk.

**Copy the log, then start etcd.** Chosen. A process that does not exist cannot vote, so there is no
race to argue about, and one mechanism serves with a quorum and without. The guard reads another
member's write-ahead log through that member's guard, from its own commit index on, and writes it as one
more file of its own log. One rename makes it count. If it is far behind, or the other log has been cut
short, a snapshot and the database come first. The barrier stays, to say how far the copy must reach.
Membership never changes, so no step leaves anything to undo in the store.

It has three costs. The guard now writes etcd 3.4's log format as well as reading it, and another
version of etcd will need these tests run again. A leader that dies during a copy stops the store until
it is back, where the barrier alone carried on; any design that keeps the rule pays that. And, as
before, two members cannot restart without the third, since they cannot know that neither was rolled
back.

## What went wrong

- The first store never formed. The partner was started with `--initial-cluster-state=existing`, and
  etcd refused with "incompatible with current running cluster": a store has no version until it has
  had a leader. Now both founders start as `new`, with the partner's ticket as the token, and a log
  that never had a leader counts as no log.
- The guard also has the two that run swap leader. With that step taken out of the first design, a
  follower that came straight back with an old disk died 200 times in 25 s of "tocommit(44) is out of
  range": a leader never lowers its idea of a follower's log. The step stays, since a new leader
  also cannot count anything that the member acknowledged before.
- The partner at first waited until the longest log's etcd was listening, which under Friday's load
  put 3.6 s of loading before its own. Now only a founder waits.
- The first copy (`3318879`) took the database only when the log would not do. The leader keeps minutes
  of log, and replaying that under load was slow. Now a member over 5,000 entries behind takes the
  database.
- **A busy port could lose acknowledged writes.** A second reading found it. After three failures of
  etcd, for any cause, an invited member moved its data aside, since the inviter had the same log. But
  that left one copy. With the third member lagging, and the inviter's disk lost just then, the store
  started without the write and with no error, although only one disk was bad.
  `Member.GivesUpItsDataOverABusyPortOnlyOnceBothOthersHaveIt` failed so. Checking the port first would
  have left a full disk and every other cause. Now such a member says that it is failing, the other two
  copy the longest log and start, and it gives up its data only past their barrier. So a damaged
  database beside the longest log no longer stops the store either. The price is that two failing
  members now need an operator.

## Evidence

`store_bench` at 7,000 saves a second, one run of each, on a busy 32-core machine with the benchmark's
session given priority. The figures are seconds until the member answers again; nothing was lost.

| | Killed | Rolled back | Wiped | All three killed (longest save) |
|---|---|---|---|---|
| Barrier alone | 8.6 | 4.3 | 4.7 | 21.4 (15.7) |
| Copy, log first | 9.6 | 23.8 | 32.7 | 32.6 (20.9) |
| Copy, database if far behind | 7.3 | 8.5 | 10.7 | 23.1 (14.1) |

So keeping the rule about doubles the time that a member with the wrong disk is away.

`scenarios/failures.toml` met every target with the same priority, with a longest save of 1,212 ms.
Without it, at a load average near 100, two runs of the first copy starved before any store fault:
one broke five promises and had a save of 13 s, and the other was stopped.

The fault tests written for the first design pass unchanged, with 24 seeds of
`Member.KeepsEverythingThroughRandomCrashesAndPauses`. Once, for the first copy, six fault tests also
passed with strace killing each guard at its first sync, then at its second, and so on until it got
through: 131 kills. All of these kill processes; none drops unsynced writes as a power cut does.

The second reading found no other way to lose a write or to vote twice, by reasoning and not by test.
It left two things. A member whose etcd fails for an outside cause still copies all its data afresh
before it gives up, and does so again each time that it is restarted. And the guard syncs its folder
but not the folder's parent, which matters only if power fails just after the very first start.

## Power cuts

The parent is synced since `c5f9674`. After that, `tests/power_cuts.py` gave each member an ext4 disk on a loop
device and shut it down with nothing flushed, aiming at the moments just after a copy begins. Each cut also
checks that a write which it did not sync has gone. Seeds 1 and 2, for 240 s each: 203 cuts of a member's power, 63
of them during a copy, alone or together with both others. Each member then held all 146,308 acknowledged writes.

We expected to find a missing sync, and found none. The test is kinder than a disk in two ways: ext4 commits names
in order, so one `fsync` covers for a forgotten one before it, and no sector is torn.
