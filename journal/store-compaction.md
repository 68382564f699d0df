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
(The batches and the pacing were [changed later](store-at-a-million-homes.md#a-repeat-shares-the-first-ones-answer).)

## Fewer keys

That left saves waiting for up to 160 s. `treeIndex.Compact` takes the index's write lock once for every key and at once asks for it again, and a save needs
that lock three times. So each save costs some hand-overs between two threads, for as long as the walk lasts. This is from etcd's source; we took no profile.

These were run on a quiet 32-core machine, with one member each. The old figures were mostly the machine's load, but the waits were real.

| Tried | A compaction | Saves a second during it | p99 | Memory | Start |
|---|---|---|---|---|---|
| As above | 80 s | 6,577 | 26 s | 15.3 GB | 75 s |
| A timer slack of 1 ns | 85 s | 6,515 | 26 s | 16.0 GB | 76 s |
| **Packs**, with 3.7 million records besides | 4 s | 7,243 | 0.33 s | 2.9 GB | 5 s |
| Both | 4 s | 7,269 | 0.14 s | 2.9 GB | 5 s |

The timer slack was a second wrong guess: that the hand-overs were slow because Go's scheduler sleeps for 3 µs before it steals a goroutine, which Linux stretches to 53.
It changed nothing at 25 million. The last row's better p99 is of one compaction, and the same run's arrival was five times worse, so we took it for noise.
A newer etcd was not tried: conda-forge's newest is 3.4.16, and the guard writes 3.4's log.

Nearly all of 25 million positions are of films that were last touched weeks ago. So those are packed, one key for each subscriber. Records had to be as well, as 35 days of them are 3.7 million keys.

| Option | Why not, or why |
|---|---|
| Expire positions by default | It loses what was acknowledged |
| Always one key for a subscriber | Each save would write 6 KB and not 60 bytes, and a household's screens would conflict |
| **A key of its own while it is warm, which hides the one in the pack** | Chosen. A save is what it was. An opening reads the pack in the trip that finds the key missing. An old store needs no conversion |

Two things could have lost data. Expiring a key by itself would uncover the older entry in its pack, so expiry and packing are one step on both.
And a restore that puts each key "if absent" would skip a whole pack that the members had begun meanwhile, so it merges packs.

Packing 20,000 keys took 15 s on the busy machine, so each of 256 slices of 25 million takes about 75 s of the 337 that it has in a day.
That first day was not run under Friday's saves.
