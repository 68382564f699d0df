# Compaction that keeps up

**The problem.** etcd compacted every two minutes, and at 13 million positions one compaction took 155 s, so they queued for ever. Its source (3.4.23) shows two
walks over *every* key, however few are dead: one of the index, taking its lock for each key, and one of the database, with a commit and a 10 ms sleep after each 1,000.

All figures were run with `compaction_bench`: one member, 25 million positions, 70,000 boxes that save every 10 s. The 32-core machine was shared, at a load of 20 to 50,
so they are worse than a member's own machine would give. No run of this size was made on a quiet one, or with three members.

| Tried | A compaction | Outcome |
|---|---|---|
| As it was | 446 s | Three more were waiting when the first ended |
| Batches of 10,000 | 166 s, then 169 s | 56 and 69 s in the database, but 109 and 100 s in the index. Still behind, and 4,200 to 5,300 saves a second |
| Batches of 20,000, and the pacing below | 157 s, then 175 s | None waited. 2,800 to 3,400 saves a second during each, and 6,700 in the 476 s between |

**The wrong guess** was that the sleeps were the whole cost. The walk of the index has no setting, and while it ran the member made about 3,000 puts a second.
We think that each put waits for the lock that the walk keeps taking. So back-to-back compactions do not only pile up old values: they hold saves back nearly all the time.

A longer fixed period would suit 25 million and fail at some larger size, and would make a small store keep five times the old values. Instead the leader's guard orders each
compaction itself: never before the last has ended, and at most a quarter of the time. The queue cannot grow, whatever the size or the machine.

**What is left.** At this size saves still waited up to 160 s while the index was walked. Only fewer keys can cure that: old positions that expire, or a subscriber's
finished viewings packed into one value. Neither was tried.
