# Where the time goes

On separate machines friday-thin takes 4.6 times the least processor time that its packets need. A typical control takes 1.8 times its limit, a start 3 times and a save 7 times.
Most of the machines mostly wait. **The tails are made by the slowest one or two of 16 access nodes, whose work nobody else takes over.** Under more load an access node's main thread gives first, and the store close behind it.

The table was made again [for a million homes](a-million-homes-on-pairs-and-groups.md#where-the-time-went-in-run-1).

## The questions

On one machine, friday-thin's 59 nodes and 70,000 boxes share 32 cores, one kernel and its locks. A wait there may be any neighbor's doing, and a harder load only fills the machine.

1. With a machine for each node, where does the time of friday-thin go, and how far is it from the least that those machines need?
2. On the same machines, what gives first under more viewers, and under harder storms?

## The machines and the method

There were 87 rented virtual machines, with 258 AMD EPYC cores: 40 servers of 2, 16 access nodes of 4, 3 store members of 6, 8 relays of 2 in place of multicast, and 20 of 4 for the boxes. The MTU was 1,500.
Their traffic passes through a tunnel on their own cores. Their hosts were shared, and stole from 0 to 51% of a machine's time on average, and up to 82% of a second. Between machines a round trip took 2 ms at best, and a sync of a disk took 1 ms.

The program was that of `fc7939c8`. Each of the three loads was **run once**, and together they took 151 core-hours. The hosts differed from run to run, so runs compare only roughly.

`bench/where-time-goes` makes the tables again on any machines. It reads `/proc` every second, profiles each whole machine with `perf` at 97 Hz, and takes each wait from the boxes' histories. A sample's kernel stack says whether it was sending, receiving or on disk.
Its medians and 99th percentiles agree with those of `kvod merge` within 1%.

**The film is thin**: 60 kbit/s, a hundredth of the real rate. Viewers, streams, blocks and messages are as many as on a real Friday, but a block is 3 packets and not some 270. Servers make their film, and read no disk.
At 6 Mbit/s the same streams would be 134 Gbit/s from the servers and 297 from the access nodes, which is 1.7 million packets a second from each of those. A tunnel carries a tenth of that.
By [the viewers a core](../docs/performance.md#beside-the-peers) it would take about 35 cores of access nodes, 9 of servers and 50 of simulated boxes, with real network cards and 128 GiB for each access node. That is reckoned, not run.

## The table

This is friday-thin with seed 7801. [The script's whole output](where-the-time-goes-by-machine.md) has every phase's shares, and each machine's stolen time. Triples are half; 90%; the last, in seconds from the phase's beginning.

| Phase | Limit | Viewers done | Access nodes done | Boxes' machines done | Why the last were last |
|---|---|---|---|---|---|
| Gathering: 70,000 seats filled | 192; 311; 340 | 192; 313; **414** for 99.9% | 340.2; 340.4; 340.7 for those not refused | 340.3; 340.7; 340.7, likewise | **Two slow machines.** They made 97% of the 10,737 refusals, while most nodes' main threads were two thirds idle |
| The storm: 7,526 controls and starts in 10 s | 5.09; 9.04; 10.05 | 5.14; 9.08; 10.45 | 10.08; 10.29; 10.45 | 10.07; 10.36; 10.45 | A slow machine. Of the slowest 1%, 61% were on one node, which was losing 55% of its time to its host |
| An access node is killed: 4,373 viewers move | 0.07 | 0.44; 0.50; 1.10 | Not recorded | 0.76; 0.94; 1.10 | All wait to be sure of the silence. Of the slowest 1%, 45% were on one machine of boxes, which was losing 48% |
| A server is paused: the 159 controls and starts of the next second | 0.54; 0.97; 1.03 | 0.62; 1.04; 1.25 | 1.04; 1.10; 1.25 | 1.07; 1.21; 1.25 | The fault, we think: the two slowest took 0.6 s on ordinary machines. All 16 nodes gave the server up within that second, and no picture stalled |
| The store's leader is cut off: the 6,776 saves of the next second | 0.53; 0.92; 1.02 | 1.34; 1.85; 3.09 | 1.71; 2.93; 3.09 | 2.88; 2.93; 3.09 | Waiting for others: an election after 0.5 s, and then nodes' tries. Of the slowest 1%, 56% were on one ordinary node. That was not traced |

| A request, from 400 s on | Count | Limit, ms | Typical | The slowest 1%, from | Longest |
|---|---|---|---|---|---|
| Start | 9,437 | 52 | 160 | 619 | 3,163 |
| Control | 45,858 | 48 | 85 | 447 | 2,588 |
| Save | 2,186,215 | 23 | 160 | 748 | 2,676 |

The shares are of each role's cores, in steady play from 400 to 440 s. The storm raised the access nodes' 10.4 cores to 11.2, and the second of the kill to 11.7. In the gathering they had 8.1.

| Role | kvod's cores; their limit | Computing | Sending | Receiving | On disk, or awaiting it | Waking, and the rest of the kernel | The tunnel, and the measuring | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Access nodes | 10.4; 2.4 | 9.7% | 3.3% | 1.3% | 0 | 1.8% | 19.5% | 14.4% | 44% |
| Servers | 4.4; 1.2 | 2.9% | 1.6% | 0.1% | 0 | 0.7% | 9.6% | 9.5% | 75% |
| The store | 3.3; 0.4 | 13.4% | 0.7% | 0.6% | 3.4% | 2.9% | 8.4% | 13.7% | 59% |
| Relays | 2.6 | 2.0% | 11.9% | 1.5% | 0 | 1.0% | 32.4% | 15.6% | 29% |
| Simulated boxes | 11.3 | 10.8% | 0.9% | 1.2% | 0 | 1.2% | 13.6% | 7.2% | 55% |

A row misses 100% by up to 10, since the last two columns are the kernel's count and the others are samples.

| The main thread of the middle machine | Runs | Awaits a core | Otherwise sleeps in |
|---|---|---|---|
| Access node | 34%; the worst 51% | 6%; the worst 20% | Its nap of 6 ms, 98% of the time |
| Server | 9% | 1% | Its nap |
| Relay | 30% | 19% | Its nap 61%, and a wait for packets 39% |

It held 69,961 viewers with no wrong frame and no lost save. It **broke `isolation`** with 8 stalls of 41 to 376 ms, and **missed two targets**: 14 frames were in gaps, and 1,300 newcomers were refused from 400 s on.
Every stall was on one of the five access nodes that lost most reads to full sockets. Ten of the 14 gaps came within 3 s on one machine of boxes, the only such machine whose tunnel dropped packets.

### How the limits were counted

The job keeps real time, so it cannot end before its 720 s. The limits are those of its waits and of its processor time. They are reckoned from measured parts.

- **A control**: the line's 8 ms each way, 2 ms between machines, and 30 ms for a block to cross a line of 1 Mbit/s. **A start** adds 4 ms to reach a server.
- **A save**: that round trip of 18 ms, 2 ms to the store, 2 ms to a second member, and 1 ms to sync.
- **A move**: one missed beacon of 50 ms, and a round trip to a peer. A box that was so quick would flee at every lost packet.
- **A phase**: the times at which its requests were made, and one such wait.
- **Cores**: what the kernel took here to send and receive, times the share of the packets that were film, which is 81% at access nodes and 85% at servers. The store's is its time on disk and network. No logic is counted, so no design reaches it: [a roofline with logic and boxes](where-fridays-cores-go.md) is 13 cores.

By our reading, a start's excess is [its cushion](a-busy-machine-or-a-narrow-link.md) and the naps, and a save's is the batch of up to 100 ms and [the second member's word](store-second-word.md). Neither was measured apart.

### Slow machines

| Share of an access node's second that was stolen | Node-seconds | Its main thread runs; awaits a core | Controls: typical; slowest 1%, in ms |
|---|---|---|---|
| Under 5% | 3,758 | 33%; 3% | 77; 183 |
| 5 to 20% | 3,347 | 36%; 6% | 82; 230 |
| 20 to 40% | 1,859 | 41%; 12% | 103; 467 |
| More | 915 | 43%; 16% | 186; 1,141 |

Stolen time is neither running nor waiting to a thread's clocks, so a node that reads only those sees little of it.

One of the two nodes that refused had lost 43% of its time. The other had lost only 14%, and we first suspected its work. But it had the same packets and the same profile as its peers, with every function twice as slow, though a small loop ran there at the usual speed.
We guessed at slow memory, and added a walk through memory to the script. In the last run that walk took 2,375 µs there, and 1,290 to 1,870 on the others. **The main thread's speed is that of its cache misses**, and a loop that stays in the cache is the wrong test of a machine.

## Harder storms

`bench/account/pushes/harder-storms.toml` has 70,000 viewers at 24 kbit/s, and budgets so wide that no link limits them. Without a storm the main threads ran for 27%.

| Storm | Waits: typical; slowest 1%, in ms | The middle main thread runs; the worst | Stalls; frames in gaps |
|---|---|---|---|
| 12,000 rewinds in 10 s | 57; 248 | 38%; 68% | 0; 0 |
| The same, and a node is killed | 60; 465 | 42%; 59% | 0; 0 |
| 30,000 in 10 s | 63; 492 | 51%; 71% | 0; 0 |
| 30,000 in 2 s | 84; 2,927 | 61%; 73% | 27; 0 |
| 40,000 jumps in 10 s, each in its own film | 91; 2,940 | 63%; 79% | 172; 0 |
| 40,000 reboots in 5 s | 1,111; 6,461 | 68%; 75% | 1,049; 6,260 |

So five times Friday's storm stalls nobody. The last three broke `isolation` 1,801 times and `refusal` 312 times, and each was over within 10 s of its end.

**The first bottleneck is the main thread of the slowest node.** The node with slow memory had 99% and 89% of the slowest waits in the fourth and fifth storms. In the fourth its thread ran or awaited a core for 90% of the time, while a quarter of its machine was idle.
A rewind costs that thread of the average node 1.3 ms, and its lane 0.4. The profile is flat. Regrouping leads it with 18%: `choose_holds`, `BlockSet`, `choose_route` and the sorting of pins.

- **The node's estimate of its processors falls when it is most needed.** Within a second of the fourth storm that node's capacity fell from 16,000 streams to 2,830, and in the sixth to 1,330, with 3,200 viewers aboard.
- **Reboots are the traffic that it handles worst.** A rebooted box is adopted, and never refused. With its thread full, that node went on adopting 270 to 390 a second for 5 s. Then its feeds came late, and it and one other node had most of the gaps.
- **A slow leader keeps the store's lead.** From about 200 s on, the leader and one follower each lost half of their time to their hosts. At the same 6,800 saves a second, the typical one went from 200 ms to between 400 and 2,000, and the longest took 26 s. The third member lost a tenth, and did not take the lead. etcd took 1.5 of its 6 cores, and its disk was busy for a quarter of the time.

## More viewers

`bench/account/pushes/more-viewers.toml` offers the same nodes 210,000 viewers in 420 s. **They held 129,430**, and refused the rest. There was no collapse, but 644 stalls and 220 frames in gaps broke `isolation`, and 15 waits broke `refusal`.

| At the end | |
|---|---|
| Access nodes | Main threads ran for 62% and awaited a core for 16%, which is where a node shuts its door. The seven whose memory was quickest held 9,600 to 11,000 viewers each. The one with the slowest held 3,268 |
| The store | 12,600 saves a second: typically 530 ms, the slowest 1% from 9.4 s, and the longest 29 s. Waits of 13 s began at 9,700 a second, while two members lost a third or more to their hosts. The leader's etcd never took more than 2 of its 6 cores |
| Servers | Two thirds idle |
| Relays | A tenth idle, and their tunnels dropped packets. That is likely why nodes fetched 15,000 blocks a second again, so a network with multicast should leave them more time |

A main thread's cost follows its feeds and starts more than its viewers. In the main run it took 24% of a core for 1,400 viewers with 5,000 feeds, and 29% for 4,400 with 7,300. In this steep ramp it took 47% for 3,000 viewers with 14,400 feeds and 31 starts a second.
At the end its largest parts were the kernel's receiving, 8%, and `Feeds::flowing`, 3.4%, which counts every feed to find what the node takes in.

## What stands in the way

| Kind | Measured | What would help |
|---|---|---|
| The tail | Two slow nodes refused newcomers for minutes beside 14 that had room, since a refused box asks its home again | A busy node sends newcomers to a peer that is not |
| The tail | Saves wait for the leader's machine, however slow that is | Move the lead, and spread subscribers over several groups |
| Busy | One thread, which waits for memory, limits a node at about 10,500 viewers on these machines | Fewer feeds for each viewer, and several processes on a machine |
| Busy | Adoptions take the time of film that is playing | Boxes with no picture wait their turn |

Nothing here says what limits real links or disks, and the tunnels allowed no higher bit rate.

The simulated boxes took 160 µs for each viewer-second. The kernel had 24% of that, prefetching a box 7%, and timers 4%. Nothing else had 3%, so we found no cheap gain [beyond the earlier ones](cheaper-boxes.md). `kvod run --cores` now keeps them off the nodes' cores.
