# A slow spell still kept servers and crowds down

**Found by** a model, which ran the testers' cases on [the governor](short-of-time.md), and traced them by counters.

## How it showed

Four servers that shared a core lost it for 5 s, and showed 17 to 52% of their frames from 15 s on. A lone node that lost its core for 10 s in a storm had up to 164,000 frames in gaps from 15 s on.

## Causes and fixes

| Seen | Cause | Fix |
|---|---|---|
| A crowd of 2,300 had gaps for 20 s, though its stream was on time | A stall of 1.8 s leaves a box of 4 s too far behind its stream. The node had no room for a later one, since shed viewers took all that came free | That regrouping goes first, and others are shed for it |
| Simulated, a box stalled 4 s after a start that had come late | The film that it had had no room for counted as delivered | A node that is short of time puts that film on the new route |
| A server read up to twice the blocks that it sent | A block was kept for 150 ms from when the sender took it, so each late ask for a packet read it again | The time counts from when it has gone, and grows with the lateness |
| A server with turns of a second never rationed | A long beat counts for 150 ms, and one of 2 s passed for a standstill | Its film's arrears decide, as at an access node |
| Servers sent 1,500 streams for 5 s to a node that used 250 | They finished the backlogs of viewers who had been shed | A ride that has ended loses its overdue film |
| Shed viewers waited beside servers that sent on time | They came back only while servers were under 50 ms late, which full ones never are | Film that is on time is enough |
| Servers revoked streams, and stayed below their old load | Each took its peers to have time, and a late one never raised its limit | Access nodes tell each server whether the others are late |

An access node also asked late servers for all that seemed lost, and distrusted them for it. And it shed viewers while it was already catching up, since old film stays old until it is sent.

An opening names no gap, so one that a busy node sent no film broke `silence`. It is now interrupted after 5 s.

## What failed

| Tried | What came of it |
|---|---|
| No shedding when only servers are late, which was our first guess | Worse: the gaps never ended, simulated or run |
| Taking streams back as soon as none missed its picture | With nearly all shed, none does, so all came back within the spell |
| A late server begins one start in 50 ms | It helped in the simulator. Run, nodes repeated 1,300 denied subscriptions a second at each server, which kept it late |
| A late server whose film is on time takes any load | Simulated, it filled until its links fell, and its streams sank the next |
| The urgent regrouping and the longer keeping of blocks, on punctual nodes too | Several pinned seeds turned, so they apply only while time is short |

## Tests

`FiniteCpus.NearlyFullServersGet*`, `Hub.ALateNodeThatIsFull*`, `Arrears.*`, `Rationing.DropsTheOverdue*`, `ReadAheadTest.KeepsABlockFor*` and `LateCluster.AnOpeningThatABusyNode*`.

## Run

On 32 cores, with five or six small cases at a time. Only the last run of the lone node, the three of 1,600 to 1,750 viewers, and the ramps had every fix in its final form.

| Case | Result |
|---|---|
| A lone node loses its core in a storm, five times | No gap from 15 s on, with 3,200 to 5,350 viewers. Controls waited for up to 35 s |
| Servers of 1,350 viewers lose their core, once | No gap from 10 s on |
| The same on a shared machine, with 1,860 viewers on about 80% of the core, once | No gap from 9 s on. Newcomers then filled the core, and gaps began again |
| Servers of 1,600 to 1,750 viewers, three times, and of over 2,000, twice | 25 to 55% of frames were gaps from 15 s on: **not cured**. In the two that we looked into, the core was full before the spell |
| Friday's ramp on 12 cores, twice, side by side | 32,000 viewers each. One had brief stalls and gaps. **The other lost 1.1 million frames**, and broke `silence` and `order`. It was not traced |
| 70,000 viewers, stopped for 1 s and for 5 s, once | 300,000 and 940,000 frames in gaps, and 2 and 56,000 from 15 s on. Before these fixes, 3.2 million and 897,000, and 138,000 and 301,000 |
| largest-node, once, before these fixes | 17,106 viewers, and every promise kept |

Each server judges only its own threads, so four that share a core admit more than it can carry. After the stops, the violations of `order` were scans that ran slow, and that of `budget` was a server that sent 0.3% too much in one second.

## Cost

A late server keeps blocks in memory for up to a second longer. A link's frame has one more field, which older nodes pass over.

Two more runs had all of these cures, on hosts that took up to 7 cores away. largest-node had 616,000 frames in gaps, nearly all after that began; one run before the cures had kept every promise.
hub-of-two-storm held 8,735 viewers, had 22,576 frames in gaps, and broke `resume` once.
