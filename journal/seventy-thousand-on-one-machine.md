# Seventy thousand boxes on one machine

**Problem.** friday-thin is 59 nodes and 70,000 boxes. It had been clean to 33,000 viewers on 24 cores, so the whole
would have taken about 45. The boxes had to stay real: a socket and a lossy line each, and every frame verified.

All is at 60 kbit/s on a 32-core virtual machine. Small trials had 8 of its cores while other work had the rest, and
the same trial varied by about a tenth. Each figure is from one run.

## Wake-ups

The first useful number was the smallest: 700 viewers took 3.4 cores. A third of a server's profile was going to
sleep and waking others. A block of three packets woke a reading thread, the loop, a send worker, a receive worker,
the node's loop and its send worker.

| 10 servers, 4 access nodes | Viewers | Cores |
|---|---|---|
| Naps of 1 ms, a worker of each kind | 5,000 | 6.0 |
| Naps of 4 ms, no workers, blocks made on the loop (832dbb5, 69adef3) | 10,000 | 4.9 |

We went too far. Sending was 31% of an access node's one thread of logic, and it is that thread's lateness that sinks
a node. With a send worker back, a nap of 6 ms and fewer `Want`s (below), the thread fell from 0.42 to 0.29 of a core at
4,375 viewers, and the whole process from 0.45 to 0.43 (0a9538c). Servers, which send a sixth as much, stay without.

## Beacons

Each box hears 20 beacons a second and two blocks. The functions on a beacon's way were about 40% of a box host,
and do next to nothing, so we took that for cache misses. A beacon that repeats the last one now waits beside its box,
and crosses that box's line, with its true time, when the box is next called (7e45931). Box hosts fell from 1.59 to
1.28 cores for 10,000 viewers. Such a box can only act later than a real one, never sooner.

The protocol changed in two ways. Both apply only to a box that has its lead and no command waiting.

- **It keeps quiet for 340 ms** before it probes a silent node, not 160, and gives up at the same time as before
  (f1ce20f). After a failover one of three survivors had run flat out for 2 s, and 18,000 reads were lost, which we put
  down to probes. 597 of 600 swarm seeds passed before and after.
- **It repeats its `Want` every 2 s**, not every second (3dadb3e). From the profiles we expected 2 cores; it was not
  measured alone. 997 of 1,000 seeds passed before and after. A node that has gone deaf is found up to 1 s later.

## The allocator

Our first verdict was wrong. Totals for glibc, glibc with huge pages, and jemalloc were 4.93, 5.15 and 4.85 cores, and
we called that noise. Shares within one profile do not move with the machine's load:

| Time in the allocator | Access node | Server | Box host |
|---|---|---|---|
| glibc | 9.4% | 10.7% | 3.0% |
| mimalloc | 4.6% | 5.0% | 3.5% |
| **jemalloc** | 0.9% | 1.3% | 0.8% |

jemalloc rounds to size classes. Under churn it held 1.21 times the bytes of blocks of 150 to 600 KB, where glibc held
1.06, so a synch buffer of over 1.5 GiB now always lives in the block pool (174ef86).

## The first whole run collapsed

On 30 cores it had no stall up to 64,000 viewers. From 288 s nodes began to refuse viewers, and at 340 s all 16
stopped for over ten seconds. Seven cores were idle, and it never recovered.

- **The synch buffers had just filled.** A quarter-size run had turned busy at the same time, and we had blamed the
  machine's other work. To make room, a full buffer listed the spare blocks of every title, at least four times a
  second. It now lists a hundred titles at a time (5eed5ec).
- **Linux joins and leaves groups under one lock.** In a fifth of our samples of the collapsed run, a node's or box
  host's loop was waiting in a join or a close. Both now happen on a thread of their own (ff32fec).

These went in together with the send worker, the longer nap and the slower `Want`, so their shares are not known.

The second run, on all 32 cores at 00bf384, met every target with no stall, on 20.5 cores. From 400 s on, at least 7
cores were idle in every second, and no thread of logic passed 0.46 of one. [figures.md](../docs/figures.md) has the
current result. The lock probably still shows: the killed access node took about 3 s to exit, and meanwhile the others
spent up to 3.5 more cores and asked the servers for five times as much repair.

## Not taken

- **Tuning etcd.** It takes 3 cores at 5,000 viewers and 4 at 70,000, so its cost is for each transaction. At 7,000 saves
  a second, `GOMAXPROCS` of 2 or 4 and `GOGC=400` gave 2.8 to 3.2 cores against 3.3, within the noise. Batches of 100 ms
  would halve the transactions, but boxes repeat a save after 100 ms. We did not try them.
- **A faster storm.** An early collapse at the storm made us suspect the policy. Profiled on a calmer run, the storm
  added a fifth to the nodes' work and no function stood out.
