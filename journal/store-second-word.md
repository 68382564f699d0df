# Every answer is the word of two members

**The problem.** Raft replicates a transaction, and each member decides its conditions from its own database. Between two audits, which can be an hour apart, a member with one flipped bit can answer "written" for a write that nobody else made.

| Option | Why not, or why |
|---|---|
| Compare packs by value, and never by revision | A pack is up to 256 KB, and a batch of openings would pass etcd's limit on a request. It also leaves the test for absence, which is a test of `mod_revision` too |
| Conditions that rest only on checksummed values | A flip still makes a condition *fail* on one member. In a transaction on many keys that member then keeps intact but stale values, and later conditions hold on it alone |
| Audit more often | Hashing stops a member's writes, and any window loses saves |
| **Read the outcome back from a second member** | Chosen. It is in `Client`, so it covers every write and read, whatever its conditions |

`Claims` turns an answer into reads at its revision: each put must show its value, each erased range must be empty, and each get must give the same. Those reads bypass the log.
A quorum is two members, so a second is there whenever the store works at all.

**A cure that failed.** A transaction can change a key that it has just read, and then no member bears that read out. The first version asked the first member the same questions whenever the second differed,
and was content if those two matched. The test got a flipped revision past it: for a while etcd answered plain reads with the true record, presumably from its buffer, and reads inside a write with the damaged one.
So the answer itself must be confirmed. `Claims` now works out which reads a later operation overlaps, and asks for those at the revision before.

**A hole that a test found.** A condition that failed, with nothing to do in that case, made no claim at all, so a damaged member could refuse what the others had done. The second member now tries such conditions again.

**What it costs.** One more round trip for each transaction, and a read of each key on a second member. A node that reaches only one member cannot save, where it could before.
With one member down, saves wait while either other is hashed, which is about 1% of the time for each.

`store_bench --rest 15` was run three times on each side, at 7,000 saves a second, on a quiet 32-core AMD EPYC. These are medians, and nothing was lost in any run.

| | Before | After |
|---|---|---|
| Cores of the three members, at rest | 3.5 | 4.6 |
| A save at rest: median, p99 | 33 ms, 73 ms | 38 ms, 126 ms |
| Longest save when the leader is killed | 1.6 s | 2.9 s (worst run 4.6 s) |
| Longest save after all three are killed | 8.6 s | 13.7 s (worst run 19 s) |

The last row is probably because two members must now have replayed their logs, where one was enough. That was not traced.

**Evidence.** `bad_disk_bench` made 200 single flips and 40 torn sectors in one member's files, and hung each member's disk four times, under saves. Nothing was lost, and no round needed help.
After half of the flips the store was whole within 3.1 s. The slowest round took 83 s, on a machine at a load of over 100; we did not find out why. `tests/power_cuts.py` made 147 cuts, 36 during a copy, and lost none of 92,844 writes.

**What it leaves.** A fresh copy can confirm its source in the seconds before its first audit. Refusing it would stop saves at each return, while that audit hashes the others.

With all the other cures, the members use 4.8 to 5.6 cores at the same rate, against 3.0 to 3.3 in 2.0.0, so the second word is only part of the cost. Dated saves are larger and have one more
condition, but the rest was not traced. An idle server spent 40% of its time in libcrypto, on new connections to the guards: see [the starved store](bug-starved-store-does-not-serve.md).
