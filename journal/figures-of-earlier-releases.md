# Figures of earlier releases

The manual has only the current release's figures. But for [the last two sections](#runs-of-400), these are those of 1.0.0 to 3.0.0, as the manual of 3.0.0 gave them, so "this code" is 3.0.0. Many have not been taken again.

Each figure is **planned** (`kvod plan`: the production policy, no packets), **simulated** (`kvod simulate`: all the
logic, in virtual time) or **run** (`kvod run`: real processes and sockets). Runs had a virtual machine of 8 cores to themselves, with
Debian 12. They are of 2.0.0, but for storm-then-failure and what is said to be of "this code". Those are of builds close to 3.0.0, and [the journal](audit-seventh-round.md#runs) says what was not run again. To repeat one:

```sh
kvod MODE scenarios/NAME.toml --out out --targets scenarios/targets.toml
```

## Friday night

Planned, at 6 Mbit/s. The busiest minute of the fifth hour, with a synch buffer of 128 GiB a node. A plan takes 12 to 18 minutes on 8 cores. In the first table, seed 1 is of this code.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | Target, for seed 1 |
|---|---|---|---|---|---|---|---|
| Server streams | **21,995** | 21,691 | 22,140 | 22,259 | 22,212 | 22,311 | 22,100 |
| The same in 1.0.0 | 22,754 | 22,428 | 22,851 | 23,082 | 22,963 | 23,252 | |
| Reserved, at the peak | 22,446 | 22,142 | 22,574 | 22,688 | 22,681 | 22,765 | 23,200 |
| Plant streams, mean | 53,663 | 53,208 | 53,569 | 53,841 | 53,651 | 54,319 | 54,500 |

Nobody is refused, and controls take 195 ms at p99 and 554 ms at most. The further goal of 21,000 is **missed**.
In one plan of twelve hours, made before nodes retained titles, the hours after the first agree within 0.9%. It had at most 9,746 groups on the core.

| `box_buffer_s`, seed 1 | Server streams | Plant streams | |
|---|---|---|---|
| 4, with `access_streams=5400` | 24,381 | 65,965 | **Missed:** 40 servers turn about 230 viewers away, with 24,746 streams reserved. In a shorter plan 46 refuse nobody. 1.0.0 takes 24,662 on 40 |
| 300 | 18,539 | 45,496 | **Missed:** the targets are 18,500 and 44,000 |

On a part of Friday's catalog, boxes of 1,200 s take 12% fewer server streams and 7% fewer on the plant than boxes of 300 s.

| Other designs, seed 1 | Server streams |
|---|---|
| One stream a viewer | 66,633 |
| LRU edge cache | 48,125 |
| Best fixed cache, told what is popular | About 38,000 |
| Textbook Split-and-Merge, at its best batching interval | 34,896 |
| Interval caching at each node, not charged for filling | 34,211 |
| Ideal grouping of one instant, with no patches, scans or repair | 21,555 |
| The same, with box memory | 19,605 |

With 8 TB of flash a node, friday-flash takes **6,976**, 6,803 and 7,021 streams on seeds 1 to 3 (target 7,600), and meets all its targets. Seed 1 is of this code.
Sizes of flash has others, beside caches.

## The scenarios

One run each, unless noted. With several seeds, the worst figure is given.

| Scenario | Mode | Targets | Figures |
|---|---|---|---|
| match-night | Planned, 6 Mbit/s | Met, on this code | 20,564 streams; nobody refused; controls 550 ms at most |
| cup-final | Planned, 6 Mbit/s | Met, on this code | 18,111 streams; nobody refused; controls 420 ms at most. With an access node killed in its storm, 2.0.0 takes 18,855 and 504 ms |
| cup-final-small | Run, 200 kbit/s | None | Every promise kept. Server and plant streams: 300 and 811 run, 303 and 808 simulated, 303 and 799 planned |
| power-back | Planned, 6 Mbit/s | Met, on this code | Nobody refused; starts 2.4 s at p99 |
| peer-down, openings | Planned, 6 Mbit/s | Met, on three seeds | Nobody refused; openings takes no stream |
| kick-off | Simulated, 300 kbit/s | Met, on three seeds | 3,600 viewers on 1.0 server and 7.1 plant streams |
| one-ahead, chapter | Simulated, 100 and 300 kbit/s | Met, on three seeds | 7.4 plant streams for 903 viewers; 1.7 server streams for 1,200 |
| nights/series, premiere, zapping, mixed-plant | Planned, 6 Mbit/s | None | 1,635, 2,563, 571 and 3,032 streams; nobody refused; controls 442 ms at most. 1.0.0 takes 1,718, 2,658 and 571 on the first three |
| nights/uneven | Planned, 6 Mbit/s, on this code | None | 15,727 streams for 70,000 seats on uneven hubs, with long films and a premiere; nobody refused; controls 518 ms at most |
| lossy-neighbors, lossy-failover, small-servers | Simulated, 300, 300 and 600 kbit/s | Met, on five seeds each | No gap or stall |
| storm-then-failure | Simulated, 24 kbit/s | Met | No gap, and 2 stalls; the hub is full, so controls wait up to 19.7 s |
| friday-small | Run, 300 kbit/s | Met | 655 streams for 1,999 viewers (planned 660, simulated 657); at p99, starts 388 ms and controls 157 ms; no stall or gap |
| failures | Run, 6 Mbit/s | Met | No gap, and one stall of 18 ms; controls 340 ms at most |
| grey-failures | Run, 1.5 Mbit/s | Met by 2.0.0 on seeds 5 to 9. This code has run only seed 7, with no stall | No gap; stalls of 360 ms at most; at most 1,444 moves; controls 1.5 s at most |
| overload | Run, 200 kbit/s | Met | No gap; one stall of 268 ms; controls 4.6 s at most |
| one-stream | Run, 6 Mbit/s, on 8 of 32 cores | Kept every promise | 4,000 viewers, with no stall or gap once they have arrived |
| one-neighborhood | Run, 6 Mbit/s, 32 cores, on this code | Kept every promise, three times | Below |
| one-neighborhood | Planned, 6 Mbit/s, on this code | None | 4,375 viewers; nobody refused |
| big-node | Run, 6 Mbit/s, 32 cores | **Missed** | 5,758 of 10,000 viewers watch, with no stall or gap, and the rest are refused; controls 695 ms at p99 |

Not measured for this code: friday-thin, ten-fridays, other sizes of synch buffer, and any run on more than 20 machines.

## A storm and a failure on real processes

Run at 24 kbit/s on ten cores of a busy machine. All watch one film on three access nodes. Most go back by 1 to 23 minutes within 10 s, and 10 s later an access node is killed.

| Viewers, and those who go back | Runs | Result |
|---|---|---|
| 6,400 and 6,000 | 3 | Every promise kept. No gap; stalls of 641 ms at most; controls 2.7 s at most |
| 7,600 and 7,200 | 1 | 116 frames in gaps, and 415 stalls; well again in 10 s |
| 9,000 and 8,500 | 2 | The two survivors run out of processor time. A third of the viewers have gaps, for up to 25 s, and controls wait up to 48 s |

## Processor time, beside 2.0.0

one-neighborhood at full size, cut to 82 s, run at 6 Mbit/s on 32 quiet cores. The two took turns, three times each. performance.md has more.

| | 2.0.0 | This code |
|---|---|---|
| Access cores | 2.37, 2.36, 2.37 | 2.47, 2.39, 2.71 |
| Server cores | 2.28, 2.41, 2.38 | 2.49, 2.33, 2.66 |
| The store's cores | 0.54, 0.53, 0.55 | 1.00, 0.94, 1.08 |
| Controls, median, ms | 93, 93, 93 | 92, 93, 94 |
| The longest of 88 controls, ms | 172, 184, 166 | 174, 184, 198 |

All 4,375 viewers watched in every run, with no stall or gap. In one run of this code 19 openings were refused at first.

Simulated, controls take 153 ms at p99 in friday-small, and skips and jumps at 6 Mbit/s take 144 ms.

## Flash

flash-neighborhood at 6 Mbit/s, reading real files past the page cache, once on a virtual machine of 32 cores (AMD EPYC). It meets its targets, with no stall or gap.

| | Run | Planned |
|---|---|---|
| Server streams, mean | 230 | 228 |
| Reserved, at the peak | 304 | 306 |
| Plant streams; read from flash | 1,295; 888 | 1,315; 925 |
| Viewers who move when the drive dies | 847 | 848 |
| Controls at p99, ms | 171 | 195 |

Flash is to cost a node no more processor time for each viewer than servers do. These are the same scenario with 1,000 viewers on 30 equally popular titles, no fault and a core that neither loses nor delays.
That target is **missed** in two pairs of three. Without flash the synch buffer serves many of the viewers, so the nodes take in less film.

| Access cores, in three pairs of runs | First | Second | Third |
|---|---|---|---|
| All on flash: 770 streams read | 0.89 | 0.98 | 0.90 |
| No flash: 405 streams from servers | 0.93 | 0.82 | 0.89 |

Of the swarm's evenings from seed 7001 to 7160, the 34 that draw flash all pass.

### Sizes of flash

Planned, for the busiest minute of friday-flash with seed 1. `--sweep-flash` makes such a table.

| Server streams at TB a node | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| LRU cache | 30,165 | 24,616 | 18,034 | 11,535 |
| Best fixed cache | 23,166 | 18,795 | 14,337 | 9,788 |
| **kvod** | **14,947** | **12,613** | **9,890** | **6,976** |

## Multicast on the plant

One access node with 4,375 viewers, who use Friday night's controls, has at most 530 groups, and its boxes make 16 joins a second on average. That is simulated once, at 60 kbit/s, with no storm:

```sh
kvod simulate scenarios/one-neighborhood.toml --out out --set catalog.bitrate_kbps=60 --set cluster.box_buffer_s=44 \
  --set cluster.synch_buffer_s=183000 --set duration_s=420 --set measure_from_s=240
```

## Real links

Run once each at 6 Mbit/s on 20 virtual machines of 2 cores, with an MTU of 1,500 and relays. Their traffic passes through tunnels on their own cores, so speeds vary.
The audience grows past what fits, and then all rewind. The bare test is what the same links carry with no service, in streams. The budgets are 4,200 and 750 unless stated.

| Access nodes | Bare test | Viewers | Result |
|---|---|---|---|
| 5, on links of 400 Mbit/s | 327 | 222 (68%) | Every promise kept through a halved link, a slow drive and a power cut |
| 9, on links of 300 Mbit/s | 442 | 350 (79%) | The same faults **break `isolation` and `silence`**: 36 stalls, and then 75 more and 168 frames in gaps once the node is back |
| 5, limited by their processors | 960 | 510 to 650 | **Play collapsed** in all five runs, before nodes measured their strain. It has since been run only on one machine: five nodes on one core had no gap in five runs |
| The same, with budgets of 90 and 150 | 960 | 348 (36%) | No gap through a power cut; 31 stalls **break `isolation`** |

| Behind `tbf`, on 8 cores: `tests/network-faults CASE` | Result |
|---|---|
| `narrow-link`: half of the budget | No stall in 33 runs. The excess is refused |
| `short-queues`: 50 Mbit/s and 64 KB | On cores that are so busy that the node is held up for 40 ms or more, the worst line drops 0.3 to 1.6%. On less busy ones 5 runs of 6 pass, two at once, and one had a stall |

| Heartbeats, simulated: `transport_test --gtest_filter='Links.*'` | 40 servers, 16 access nodes | 160 and 64 |
|---|---|---|
| Frames a second at the busiest node | 279 | 266 |

## Faults

| What | Result |
|---|---|
| `make audit`: a second checker, on 300 fresh simulated records with 1,540 faults | No wrong frame or lost save, but six [miss a deadline](audit-third-round.md#findings): controls wait up to 40 s on a full cluster, viewers stall beside a narrowed node, and one stalls for 0.73 s after a jump in a storm |
| The same checker, on 40 fresh variants of `full-and-ahead`, on this code | Every promise kept |
| The same checker, on 40 fresh variants of `grey`, on this code | 37 pass. In each of the others one viewer stalls, for 0.7 s at most, while a node drops large packets |
| The same checker, on 17 records of real processes, on a busy machine | Every promise kept |
| `kvod simulate --swarm 200 --first-seed 3001`: full evenings, one failure at a time | 190 pass, so the target of all is **missed**. None of the other ten gives a wrong answer. Three have a narrowed access link, three a lone access node whose drive fails, and the rest storms or failures on tight clusters |
| `kvod simulate --swarm 326 --first-seed 890001`, on this code | 321 pass, so the target of all is still **missed**. None of the other five gives a wrong answer |
| `kvod simulate --swarm 600 --first-seed 5001 --turmoil`: small clusters, overlapping failures | 599 pass. The other is late while three of its four access nodes are out |

### Time to fail over

Run once, at 6 Mbit/s with 400 viewers: `kvod run scenarios/failures.toml --out out`. The times are from its history. Nobody had a stall or a gap, and no control took over 0.24 s.

| Failure | Time |
|---|---|
| An access node is killed, paused or cut from its boxes | All had moved in 0.61 s. Saves waited up to 0.8 s |
| It is cut from the servers | All had moved in 0.42 s |
| It is cut from the store; the store's leader is paused, wiped or rolled back | Saves waited up to 0.83 s |

## The store

`build/bench/compaction/compaction_bench --members 3` puts 7,000 saves a second on 25 million positions and 3.7 million records. It takes six minutes.
These are of one run, with all three members and their clients on one 32-core AMD EPYC and one disk:

| | Seconds | Saves a second | Median wait | p99 | Longest |
|---|---|---|---|---|---|
| 70,000 boxes open their films in 10 s | 30 | 6,944 | 47 ms | 415 ms | 0.8 s |
| Between compactions | 124 | 6,997 | 42 ms | 89 ms | 0.2 s |
| Compacting | 4 | 7,280 | 75 ms | 298 ms | 0.4 s |
| A member is lost, moved, copied afresh and checked | 82 | 6,989 | 44 ms | 255 ms | 1.3 s |
| Compacting with nothing packed (`--loose --days 0`, one member, in memory) | 80 | 6,577 | 1.2 s | 26 s | 55 s |

Packed, that is 560,000 keys and a database of 2.4 GB. A member holds 2.9 GB and starts in 10 s; unpacked, 15 GB and 75 s.

The table is from before a second member confirmed each answer. This code and 2.0.0 then took turns, three times each, on a quiet machine of the same kind:

| `build/bench/store/store_bench --rest 15`, at 7,000 saves a second | 2.0.0 | This code |
|---|---|---|
| The members' cores, after the faults | 3.36 to 3.43 | 5.05 to 5.35 |
| A save's median, and p99, in ms | 39 to 43, and 77 to 82 | 47 to 49, and 118 to 127 |
| All three members are killed: the longest save, in s | 6.7 to 7.2 | 8.7 to 10.4 |
| The longest resume, which may wait 15 s | 6.6 to 7.2 | 5.6 to 6.2 |

No acknowledged save was lost. With only the leader killed, the longest save took 1.6 to 1.7 s, against 1.1 in 2.0.0; that is of an earlier version of this code.

## Subscribers

Run with `build/bench/compaction/subscribers_bench`, with one idle member whose data is in memory, on a 32-core AMD EPYC.

| | 220,000 subscribers, 6,000 titles | Ten times both |
|---|---|---|
| Positions | 25 million | 50 million |
| Records, of 34 days | 3.7 million | 37 million |
| The member's memory | 2.5 GB | 9.1 GB |
| `subscriber show` | 0.4 s | 2.5 s |
| `subscriber block`, `unblock` | 0.1 s | 0.1 s |
| `subscriber forget`; 3 s more if they have just watched | 0.4 s | 1.1 s |
| `records --subscriber` | 0.3 s | 1.2 s |
| `records --since` yesterday | 1.6 s | 12 s |
| `records` | 17 s | 122 s |
| `titles label`, `rename`, `retire` | 0.1 s | 0.1 s |
| `titles unretire` | 0.4 s | 2.7 s |

The second column is `--subscribers 2200000 --titles 60000 --positions 50000000`.

Run once on four cores of a busy machine, on this code: 27 households through 25 faults, a restore and a change of key, by `PYTHONPATH=tests python3 -m audit households-911`.
In 1,249 sessions no place, bookmark, block or record was wrong. Twice the limit on screens was late, so the rule is **missed**.

## Ingest and the catalog

Run once each with `kvod up`, on 32 cores that had a load of about 100. The other titles had no copies, which kept the three servers busy looking for them.

| | 6,000 titles, with 50 KB of poster and subtitles each | 60,000, with none |
|---|---|---|
| `ingest` of one short film with a package | 0.8 to 1.3 s | 4 to 13 s |
| The same again | 0.5 s | 0.7 s |
| Reading a folder of that many packages | 1 s | 10 s |
| `titles describe`, `rename`, `retire`, `label`; `export --poster` | 0.2 to 0.5 s | 0.3 s |
| `titles`, `titles unretire` | 0.7 to 0.9 s | 5 to 8 s |
| `backup`, `restore` | 12 s, 57 s | 10 s, 37 s |

Keeping a 1080p master takes about half a core for as long as the film lasts, and encoding it two and a half times that.

Longer groups of pictures are simulated on six seeds, with generated films at the stream's full rate, 60 viewers, 1% loss and two failures:

| Group | Controls, p99 | Stalls |
|---|---|---|
| 0.48 s | 163 to 189 ms | 0 |
| 1 s | 287 to 319 ms | 0 |
| 1.5 s | 334 to 450 ms | 0 |
| 2 s | 480 to 569 ms | 20 |

## Parts

These are of 1.0.0, on 32 cores.

| Part, run | Result | Command |
|---|---|---|
| The packet path, and its peers | performance.md | `make bench` |
| Reading 749 streams of 6 Mbit/s from a cold disk, without sending | 0.39 cores; 2 ms at p99 | `build/bench/media/shelf_bench DIR` |
| The store at 7,000 saves a second, on a busy machine | About 3 cores in all; 69 to 281 ms at p99 | `build/bench/store/store_bench` |

## The packet path


What the packet path costs at the real bit rate. All figures are **run**, at 6 Mbit/s, on a 32-core AMD EPYC virtual machine with Debian 12, which had nothing
else to do unless a section says so. Other work makes the same code up to half as dear again.

## One neighborhood

    bench/cores build/kvod scenarios/one-neighborhood.toml --set duration_s=82

An access node carries about 1,800 viewers a core, with 1% loss at every box and every frame verified: 1,620 to 1,830 in three runs of 4,375 viewers.
The target is 3 cores for the node, and 3 for the servers. Of the node's, logic takes 0.6 to 0.7, receiving 0.7 to 0.8, and sending 1.0 to 1.1.
1.0.0, which does not pace, took 2.4 cores, and its controls took about 40 ms at the median, against 93.

Sending without a copy pays for pacing and no more, so the goal of 1.3 times the viewers a core of 1.0.0 is **missed**. [The journal](paying-for-pacing.md) has the roofline.

In 1.0.0, kvod's own memory is flat over 30 minutes. With 200 viewers on two cores (`--set audience.0.viewers=200 --set cluster.synch_buffer_s=1047 --set duration_s=1800`),
every promise was kept, with no stall, gap or refusal. It was sampled every 30 s:

| Resident MiB | 2 min | 5 | 15 | 30 | Most |
|---|---|---|---|---|---|
| Access node | 829 | 833 | 837 | 837 | 838 |
| Eight servers | 565 | 576 | 561 | 569 | 584 |
| Three store members | 123 | 123 | 123 | 123 | 126 |
| Their three etcds | 148 | 164 | 177 | 193 | 193 |
| Simulated boxes | 68 | 63 | 68 | 70 | 74 |

After ten minutes the etcds wander between about 175 and 193 MiB. Half an hour is too short to show that they stop there.

## The largest node

    bench/cores build/kvod scenarios/big-node.toml

A node has one thread of logic, and refuses newcomers when it is strained. So a lone node carries about 5,800 viewers, however
many cores it has, and big-node's 10,000 are **missed**. One with peers admits fewer, which has not been run at this size. One run each of 2.0.0, and both kept every promise:

| Offered | Watching | Refusals a second | Stalls: in the arrival; afterwards | Control p99 | Access cores |
|---|---|---|---|---|---|
| 10,000 | 5,758 | 830 | 10; 0 | 695 ms | 3.2 |
| 20,000 | 4,656 | 3,000 | 8; 0 | 678 ms | 2.7 |

Refusing takes time of that thread too, which is why fewer watch when more are offered. A node that must adopt a peer's viewers needs room for both within that limit.

## One stream

    kvod run scenarios/one-stream.toml --out out --targets scenarios/targets.toml

Confined to 8 cores, one run kept every promise, with 9 stalls in the arrival and none after it. Its access nodes took 0.86 cores, and the simulated boxes 5.3.

The rest of this section is of 1.0.0: 4,000 boxes on one stream, on 12 cores of a busy machine. Every promise was kept, with no stall or gap in the measured period.

| Case | Requests a second: servers | Access nodes | Server streams | Plant streams |
|---|---|---|---|---|
| Target | 10 | 10 | 1.06 | 17 |
| As written, the worst of three runs | 0.2 | 1.5 | 1.05 | 16.9 |
| `--set cluster.access_nodes=1` | 2.1 | 0 | 1.01 | 1.07 |
| `--set network.plant.burst=8` (500 requests allowed) | 0 | 22 | 1.05 | 32.6 |
| `--set network.plant.loss=0.3`, on 22 cores | 0 | 604 | 1.05 | 55.8 |

The simulated boxes cost 2.7 cores (the median of three runs; worst 2.8) on a quiet machine. Without AVX-512, nearly half of their time is decryption.
A host's 250 boxes all get each block at the same moment, so the last is served 80 to 110 ms late, which the progress line reports.
Those runs had 0, 60 and 95 line overruns. The journal has [what made them dearer](one-box-at-a-time.md).

At 30% loss the shared streams carry up to 60% parity, and the boxes take 8 cores. **That run fails on 12 cores**: the box hosts fall behind,
sharing is lost, and `silence` is broken, because a box that gets no CPU cannot name its gap in time.

## Beside the peers

    make bench

It takes about twenty minutes, and 11 GB in `$TMPDIR`. The first two tables are of one run each (`bench/compare --only cost` and `--only flash`), side by side. The later ones
say what they had; those for real films and NORM are of 1.0.0, on a busy machine.

| Viewers a core, 2,000 viewers | | |
|---|---|---|
| kvod access node | **1,805** | 81% of the film comes from upstream; paced, and 1% loss mended |
| nginx edge cache, same titles and memory | 848 | 95% from upstream, after 20 s of warming; no loss, no controls |
| nginx edge cache, all hits | 3,704 | |
| kvod servers | 1,629 | They make and seal each block as they go |
| nginx origin | **2,327** | One file, from the page cache |
| gst-rtsp-server | 18 | 40 viewers, a `tsparse` pipeline for each, untuned |
| Bare loop | 3,227 | Copies the node's bytes in and out, in trains of 22. The node takes 1.8 times as much, and the goal was 1.25 |

| The same, with all 33 titles on the edge's drive | | |
|---|---|---|
| kvod access node | 1,415 | Reads 49% and sends 66% of what is watched |
| nginx, reading past the page cache as kvod does | **1,790** | Reads and sends it all |
| nginx, from the page cache | 6,536 | Reads nothing |

kvod wins when most film comes from upstream. nginx wins whenever it has the film, on its drive or in memory, and as an origin: it sends 1.5 MB at a time, paces nothing and mends nothing.

| HLS, 2,000 viewers of one film (`bench/compare --only hls`) | Viewers a core | Memory |
|---|---|---|
| Target | 1,500 | 1 MB each, and a shared cache |
| kvod gateway, all within a minute of each other | 2,649 | 0.06 MB each, and 78 MB |
| kvod gateway, spread over 18 minutes | 1,962 | 0.13 MB each, and 802 MB |
| nginx, all hits, with no admission and nothing upstream | **3,509** | |

This was one separate run, on 32 quiet virtual cores of an AMD EPYC, over plain HTTP. Nobody stalled. In the second row 570 were refused; in a repeat on a busy machine
all refusals came from the two access nodes, and none from the gateway. HTTPS, and viewers who share no block with another, cost more and are not measured.

When 2,000 came within a second to a gateway on one core of a busy machine, it admitted 360, refused the rest and stalled none. The rush's own cost counts as pressure,
so some are refused who would have fitted a moment later.

| One server on real films, with a cold page cache | Streams sent | Read from disk | Cores |
|---|---|---|---|
| Target | 750 | | 1 |
| Ten ingested films of 20 minutes (`bench/compare --only files`) | 768 | 790 | 0.87 |

The disk is virtual, and its host may cache it, so this is the cost in CPU and says nothing of a drive's speed.

| 200 listeners, each losing 1% | Requests a second | Overhead |
|---|---|---|
| kvod | 0.1 | 5.0% |
| NORM, parity on request | 16.4 | 27.2% |
| NORM, 64+4 ahead | 9.4 | 20.3% |

The busy machine may have been unfair to NORM. In that other run it made 22.8 requests a second at 5.9%, and 0.7 at 6.4%.

## When the kernel drops the packets

    bench/kernel-loss/run out

Three servers, two access nodes and 24 boxes each have a network namespace, on a bridge that snoops IGMP and floods nothing. nftables drops 1% of
what enters each, and the boxes read without `UDP_GRO`. Over 310 s, longer than a membership lasts, every promise was kept. In the last 30 s there was
no stall or gap, and 24 viewers took 8.1 plant streams.

## Runs of 4.0.0

These are of builds that led to 4.0.0, as the manual gave them before it was shortened.

### Pairs and large nodes

At 6 Mbit/s, by `bench/strain`. The table is of 4.0.0, on which all four scenarios **miss** their targets. Each had the whole machine, and largest-node had `--verify 0.1`. The ranges cover every run.

| | hub-of-two | hub-of-two-storm | big-node | largest-node |
|---|---|---|---|---|
| Access nodes | 2, and one is killed | The same, in a storm | 1 | 1, with a storm |
| Runs | 3 | 5 | 5 | 5 |
| Viewers offered | 8,750 | 8,750 | 10,000 | 20,000 |
| Watching | 7,477 to 7,759 | 7,285 to 8,556 | 8,716 to 9,469 | 18,344 to 19,295 |
| Failover at p99, ms | 459 to 488 | 483 to 661 | | |
| Controls at p99, s | 0.45 to 0.87 | 19 to 69 | 0.39 to 5.0 | 32 to 38 |
| Stalls | 0 to 2 | 86 to 1,788 | 0 to 2,077 | 53 to 36,550 |
| Frames in gaps, by run | None | 0, 0, 0, 3, 30 | 0, 0, 0, 0, **221,270** | 0, 60, **71,455, 1.6 and 2.3 million** |
| Access cores | 4.7 to 5.3 | 5.0 to 5.8 | 5.9 to 6.2 | 6.6 to 7.9 |

### Friday's ramp

In three runs `bench/friday build/kvod ramp` reached about 60,540 viewers with no gap, stall or refusal, on 18.3, 19.5 and 18.2 cores.

### pair-on-real-links

pair-on-real-links has two access nodes at 6 Mbit/s, a storm and a power cut. Its aim, 85% of what the bare link carries with every promise kept, is **missed**.

| Links of 1,100 Mbit/s | Viewers | Of the bare link | Result |
|---|---|---|---|
| Capped only towards the boxes | 150 | 84% | Every promise kept. A second run, which was not judged, had 3 stalls |
| Capped both ways, four runs | 148 to 154 | 83 to 93% | 1,088 to 41,516 frames in gaps on a program that did not limit its intake. The present one has been run only [on one machine](bug-node-keeps-no-account-of-its-intake.md), with none |

### Small scenarios

slow-lines and busy-street, run three at once on 4 cores, missed their targets in five runs of six. Nodes that waited for a core refused viewers, and held controls for up to 43 s. That has [a cure](bug-nodes-misjudged-shared-cores.md).

`tests/long_feed.py` sends a real feed for five minutes, through four kills and four pauses. It was run on 8 cores of a busy machine, once with pictures that are kept and once with ones that are encoded.
All 7,500 frames were recorded, and a box at the edge was 4.0 to 4.1 s behind. In a third run, which was starved, it fell 6 s behind.

A real film admits viewers by its rate. Each row was run once with `kvod run` and `catalog.files`, on 8 cores: 300 boxes with no multicast came in 20 s to two access nodes of 60 streams.
Every promise was kept, with no stall.

| The film's rate, in streams of 6 Mbit/s | Viewers admitted | Times the first |
|---|---|---|
| 0.841 | 56 | 1 |
| 0.417 | 111 | 1.98 |
| 0.209 | 223 | 3.98 |

## From the manual of 5.0.0

These are of builds that led to 4.0.0, unless they name another.

### Past the limit of one machine

At 60 kbit/s. Both **miss** their aims.

| Run | Result |
|---|---|
| `taskset -c 0-11 bench/friday build/kvod ramp`; three times, on a late build of 5.0.0 | Holds 28,678 to 30,136 viewers with no gap, and refuses the rest. Those runs broke `refusal` |
| saturday-thin, which offers 110,000; once, on 4.0.0 | Holds 99,000 with 151 frames in gaps, and **collapses at 101,400**, before its storm, with no recovery in 80 s. No save is lost, and no frame is wrong |

### million-thin on separate machines

Run once for each row, on virtual machines whose traffic is tunnelled and whose hosts took up to 60% of their time. [Running](../docs/running.md#a-scenario-across-machines) has the method, and [the journal](a-million-homes-on-separate-machines.md) every run.

million-thin offers 252,000 viewers at 24 kbit/s, with a storm, two power cuts and two partitions. It **misses** its targets. Neither run that was judged had a wrong frame or a lost save.

| Access nodes | Machines; cores | Viewers | Controls, p99 | Saves: median; p99; longest | Stalls; frames in gaps | Promises broken |
|---|---|---|---|---|---|---|
| 28 pairs | 171; 504 | 221,241 | 29 s | 0.5; 15; 69 s | 23,010; 4.4 million | `isolation`, `resume`, `refusal` |
| 28 hubs of four | 235; 704 | Collapsed at 190,000, before any fault | | | | Not judged |
| 7 hubs of eight, on the fastest machines of 203 | 171; 578 | 247,985 | 589 ms | 3.4; 66; 306 s | 51,949; 5.6 million | Those three, and `silence` |

The bottlenecks are the one store, and a pair's main threads, which admit about 8,500 viewers on such cores. In the last run, all but 2,963 of the frames in gaps were on one starved machine of boxes.

### Three small scenarios

| Scenario | Mode | Targets | Figures |
|---|---|---|---|
| start-over | Simulated, 100 kbit/s | Met, on three seeds | 3,600 viewers on 2.0 server streams, and 4.2 s behind the air at p99. From 210 s, 12.8 plant streams, and 12.7 with no events |
| slow-lines | Simulated, 1.5 Mbit/s | Met, on three seeds | 22.3 server streams; controls 0.80 s at p99; no stall or gap |
| busy-street | Simulated, 600 kbit/s | Met, on three seeds | 93 of the street's 200 watch, on at most 93 of its 100 streams; controls 3.3 s at most |
| slow-lines; busy-street | Run alone on 8 cores, one seed each | Met | Controls 0.82 s at p99; 2.6 s at most |
| `kvod simulate --swarm`: 1,000 evenings from seed 3200001 | Simulated, on a late build of 5.0.0 | **Missed**: 965 pass, where all should | None of the others gives a wrong answer. [Each is late](why-evenings-fail.md) |

### One server alone

One server alone sent 3,820 to 3,850 streams to 4,000 viewers on 1.44 cores, which is 2,790 viewers a core, with every promise kept. That was one run on 16 cores of a busy machine:

    bench/cores build/kvod scenarios/one-neighborhood.toml --set cluster.servers=1 --set cluster.server_streams=6000 \
      --set cluster.access_streams=6000 --set audience.0.viewers=4000 --set audience.0.titles.zipf=0.7 \
      --set 'audience.0.arrive_s=[0,25]' --set duration_s=62 --set measure_from_s=35

### Offloads

| Used | For |
|---|---|
| `UDP_SEGMENT` | Up to 45 datagrams a message, straight from the block |
| `MSG_ZEROCOPY`, or `vmsplice` on loopback addresses | Messages of 20 KB or more are not copied, on a server with a budget of 100 Mbit/s or more, and on an access node with `reserve_buffer` or over 1.5 GiB of buffer. Its status counts them as `udp.datagrams_lent` |
| `UDP_GRO` | The same trains on the way in, read straight into their block |
| `O_DIRECT` | The disk writes into the block, past the page cache |
| Huge pages | A server's blocks, and an access node's blocks and heap, with `reserve_buffer`. The heap of an access node with 300 sessions, or of a host of 200 simulated boxes or more |
| AVX-512, where the processor has it | Parity (ISA-L), the checksums of stored blocks (xxHash), and with VAES the seal, over three times as fast as without |

`build/bench/path/path_race`, `build/bench/parity/parity_race` and `build/bench/parity/stored_parity` repeat the races behind the design.

### A gateway beside nginx

By `bench/compare --only dash`, once, on 8 cores of a busy machine.

| Viewers a core | The gateway | nginx, on the same segments | Ratio |
|---|---|---|---|
| 2,000 viewers by HTTP | 1,536 | 3,325 | 0.46 |
| 500 by HTTPS | 532 | 954 | 0.56 |

### A large catalog

`build/bench/store/catalog_bench FOLDER` puts 60,000 titles on 80 nodes, on 8 cores of a busy machine. They all have the catalog 35 s after a cold start, and `kvod titles` takes 2.6 s.

### A plan's time

On 5.0.0, a plan of million-homes took under three minutes on 16 free cores.
