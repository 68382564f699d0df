# A returning store member waits at a barrier

## The problem

Raft counts on a member to remember what it acknowledged. With bare etcd 3.4, let member 2 lag, commit
a write on 0 and 1, kill both, give 1 an empty or older disk, and start 1 and 2. They elect a leader
and the write is gone, with no error anywhere. `ForgottenWrite.IsLostWithoutTheGuard`
does exactly that, for both kinds of disk. An old disk looks like any other, so the guard has to treat
every start as suspect.

## Options

**Remove, wipe, add as a learner, promote.** This was the starting design, and it was not built. On
paper it had three costs. Since no start can be trusted, every restart copies the whole database. For
the length of that copy the store has two voters and needs both, so a second crash stops it. And
member ids change, so recovery with no quorum must first work out who the voters are, from logs that
may end in the middle of a membership change.

**`--force-new-cluster` on the longest log**, for recovery with no quorum. Not built either: it leaves
a one-voter store that acknowledges writes held on one disk.

**A barrier, with fixed membership.** Chosen. Before its etcd starts, the returning member has the
other two commit a write. With it down, that quorum is both of them, so both hold every entry that it
ever acknowledged. It is a voter while it catches up, which the learner is not, but it can only
choose between two complete logs. A restart costs only the missed entries, and if the leader dies
meanwhile the other two carry on.

With no quorum, all three stop, read the ends of their logs, and only the longest and one partner
start. Starting all three would let the two short logs elect each other. etcd cannot tell where its
log ends unless it has a quorum, so the guard reads the write-ahead log itself; a test compares the
result with etcd's own figure. The cost is that two members cannot restart without the third. That is
not ours to avoid: they cannot know that neither was rolled back.

## What went wrong

- The first store never formed. The partner was started with `--initial-cluster-state=existing`, and
  etcd refused with "incompatible with current running cluster": a store has no version until it has
  had a leader. Now both founders start as `new`, with the partner's ticket as the token, and a log
  that never had a leader counts as no log.
- The barrier alone is not enough, and so the guard also has the two swap leader. With that step
  taken out, a follower that came straight back with an old disk died 200 times in 25 s of
  "tocommit(44) is out of range": a leader never lowers its idea of a follower's log.
- The partner at first waited until the longest log's etcd was listening, which under Friday's load
  put 3.6 s of loading before its own. Now only a partner with no data waits.

## Evidence

24 seeds of `Member.KeepsEverythingThroughRandomCrashesAndPauses` (48 random kills, pauses and starts
each, with one member in each round losing its disk at every crash, under 600 saves a second) lost
nothing and always came back. These kill processes; none drops unsynced writes as a power cut does.
