# Racing the stores

**The problem.** With 248,000 real boxes, saves waited for up to five minutes, because etcd applies its log on one thread, which [ends at 25,000 to 47,000 saves a second](store-at-a-million-homes.md#the-roofline).
The data is only 3 MB a second, and one `fsync` serves a batch, so neither network nor disk limits.

Every figure here was run **once**, on a 32-core virtual machine whose other cores were compiling, at a load of 40 to 150, with one disk. Its host stole up to a quarter of the time. Waits are the median, p99 and longest, in ms.
No run lost an acknowledged save.

## Four designs

25,000 saves a second from 56 nodes, on seven cores. The prototypes have reports and resumes, but no TLS and no second word. They and their output are in `bench/store/prototypes.patch`.

| | Cores | Rest | Kill | Pause |
|---|---|---|---|---|
| One etcd, as it was | 4.1 | 113/349/1168 | 126/1510/1826 | |
| (a) Two of those, the worse | 5.0 | 236/1396/2174 | 115/1683/2433 | |
| (b) One put for each node's batch, with nothing yet to fold the log | 0.8 | 32/58/70 | 36/1555/1673 | 34/668/767 |
| The same, with 100 ms elections | 1.0 | 32/58/69 | 32/193/330 | 33/130/305 |
| (c) No leader: four RocksDBs, of which three answer | 1.5 | 41/70/121 | 41/68/78 | 42/70/80 |
| The same on four lone PostgreSQLs | 2.6 | 43/71/83 | 39/65/84 | 40/66/72 |
| (c) at 100,000 a second | 4.1 | 81/264/514 | 91/413/651 | Collapsed |
| (d) PostgreSQL with quorum commit | 1.0 | 34/60/95 | 40/860/972 | |

(c) was the fastest through faults, and was not chosen. It is a replication protocol of our own. Our rules for places do not all merge: run in every order, they differed for a date that steps back, the 201st bookmark, and forgetting.
It collapsed at four times the load. And etcd with its guards had lost no save in 95,000, under 190 faults. (b) needs a second database to fold into, and a resume must read both. (d) was promoted after 0.5 s, where Patroni's shortest lease is 20 s.

**We chose (a)**, which keeps every rule and guard, though it had gained nothing in the race. Its groups had shared their cores.

## Groups scale on cores of their own

Each group had five cores for its three members and its 56 nodes, and was offered more than it could take, with reports and resumes.

| Groups | Saves a second, at 25,000 offered to each | At 37,500 |
|---|---|---|
| 1 | 18,500 | 21,400 |
| 2 | 36,500 | 35,200 |
| 4 | 58,800 | 79,100 |

So four take 3.2 to 3.7 times what one does. These were separate stores side by side, before nodes could route. Through the router, four groups and their nodes on 20 shared cores took 52,900, and had used all of those.

## What four groups cost

The first run through the router, at 25,000 a second with 3 million loose cold keys on 14 cores, never caught up: 560/3314/14698 at rest. **A batch costs a group far more than a key does**, and each node now sent four.
With a quarter of the keys each, it also took itself for idle, and sent them twice as often.

These are of one such group alone, with 6,250 saves a second and 750,000 cold keys, on four cores. The p99 of each was 0.7 to 2.2 s, and told them apart no better than the host did.

| Tried | The members' cores | Kept |
|---|---|---|
| As it was | 2.95 | |
| A batch every 100 ms, and not every 50 | 2.97 | Yes, by counting a node's keys for all groups. It shows no gain here, perhaps because this store was too slow to take a batch every 50 ms |
| That, and `GOGC=300` | 2.32 to 2.50 | Yes, for a database under 1 GB. A member then takes 1.3 GB, and not about 0.6 |
| That, and `GOMAXPROCS=2` | 2.52 | No |
| No collection at all, under 5 GB | 2.21 to 2.29 | No. Slow spells of seconds remained, and on a disk in memory too, so those are the host's |

We had dropped `GOGC` [once before](store-at-a-million-homes.md#what-each-change-gained), after trying it on a small store. With cold keys, marking the index was 28% of a member's time.
Three tenths of its garbage is the copy that etcd 3.4 makes of its write buffer for every transaction, whatever its size. Each group also has its own part of the tick now, which was not measured alone.

With those, on 20 cores, and faults that hit one machine with a member of every group:

| Phase | Saves' waits |
|---|---|
| Rest | 106/255/483, then 100/232/426 |
| All groups compact at once | 114/939/1830 |
| Cut | 98/1358/1934 |
| Pause | 115/1317/2229 |
| Kill | 904/6524/8276. Some nodes had no answer from one group for 3 s, and we did not find why |
| Five times the load, for 16 s | 1785/7251/9820; resumes 1127/3375/3938 |
| After that | p99 was under 550 ms from the 11th second on |

**The aims of 250 ms through a compaction and of 2 s through a fault are missed here.** A compaction's slow spell is its first four seconds, which we take for etcd's walk of its index. That has no setting, and only [packs](store-compaction.md#fewer-keys) shorten it; these cold keys were left loose.
Twelve busy members and 56 nodes shared those cores, so the question is open on three real machines. If they miss too, (b) is next.

Overload did not feed itself: the rate held while the offer doubled. A resume has first call on a batch, but still waits behind the other nodes' full batches, for about a second.
Smaller batches would shorten that, but a node cannot tell a long queue from a slow disk, behind which small batches [fall behind for good](store-at-a-million-homes.md#what-each-change-gained).

## Shorter elections

One group on four cores, at 6,250 saves a second, through two kills, two pauses and two cuts of its leader. The three ran side by side.

| Election timeout | The longest wait in each fault, in order | Elections with no fault, in a flood too |
|---|---|---|
| 100 ms | 1.0, 1.1, 1.6, 2.4, 2.7, 3.8 s | 0 |
| 250 ms | 1.6, 1.6, 2.2, 2.5, 2.8, 4.3 s | 0 |
| 500 ms | 1.8, 1.8, 2.0, 3.2, 3.2, 7.2 s | 0 |

We had expected starved members to elect all the time at 100 ms, and they did not. But the gain is about half a second, of waits that are mostly the backlog's, as a client gives a silent member 300 ms anyway.
**It stays at 500 ms**: members may be in different sites, a leader sends no heartbeat while it syncs, and neither a long round trip nor a slow disk was in this race.

## Giving disk space back

etcd's file never shrinks, and a split empties group 0's. A member now has it written anew once over half of it, and 256 MB more, has been free for five minutes. The members take turns, each only while all three serve.
The new file counts as a copy until it has matched both others, since the leader may have sent one meanwhile. Under 200 saves a second, three files went from 350 MB to about 10 in turn, and no save waited a second. No large live database was tried.
