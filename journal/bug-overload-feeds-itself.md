# An overload fed itself

**Found by** a model, as a tester, on 4.0.0.

## How it showed

| Case | Result |
|---|---|
| A storm of rewinds on a full lone node, with no fault | Gaps long after the storm. largest-node lost over 2 million frames |
| Friday's ramp on 12 cores | 4.5 to 7.9 million frames in gaps, in two runs of three |
| A node loses its core for 10 s in a storm | 7 to 22% of frames were still gaps 15 s later |
| A node shares its core for good | It sent half of its film, and 8% was shown |
| Servers lose their core for 5 s | 8% of frames were shown from then on |

## Cause

- A late node went on granting starts, since its measure of the processors stands still while it is late. A start that was asked for again lost its ride and its place.
- A lease only keeps up. With no spare, every flow fell behind alike, a crowd's too, and stayed behind its picture.
- Late boxes and nodes asked for whole blocks, and late servers read film that they never sent.
- The door booked nothing for a crowd's storm, and missed threads that fill a core by turns. Servers had no door.
- A node that was only busy took every stalled box for a victim of its lateness, and did not send lost film again.

## Fix

[One rule, in one governor](short-of-time.md). That page has each step's gain, and the cures that failed.

## Tests

`Rationing.*`, `StrainedNode.KeepsTimeForACrowdToBreakUp`, `StrainMeter.AddsUp*`, `CpuMeter.Sheds*`, `Hub.ALateNodeBeginsOneStartAtATime`, `Hub.ABoxThatHasLostItsFilm*`, `FiniteCpus.ALoneNodeThatStaysSlow*`, `FiniteCpus.ASlowServerRefuses*` and `SaturatedServer.AllSettle*`.

Keeping time at the door for a crowd's storm changed `StrainedNode.TakesNoNewcomerBeforeItIsLateUnlessItsViewersAreFew`, which wanted a newcomer admitted beside one crowd of 100 at 70% strain: its viewers are now 3 blocks apart, with the same limits.

## Run

On 32 quiet cores. The first three rows were run before the last changes to shedding, and the small cases ran six at a time.

| Case | Result |
|---|---|
| largest-node, once | 16,780 viewers and no gap. `isolation` was broken 51 times |
| hub-of-two-storm, once | 8,742 viewers, and every promise kept |
| The ramp on 12 cores, twice | 31,204 and 33,078 viewers, with no collapse |
| The whole of friday-thin, once, on seed 4412 | 69,993 viewers, 6 refused, no stall or gap, and every promise kept |
| 70,000 viewers, stopped for 1 s and for 5 s, once | No gap from 15 s after each stop |
| The storm on a small full node, four times | No gap. The longest control took 5.6 to 10.1 s |
| A node that shares its core with three loops, and with eight | 99 and 100% of frames shown; 33 and 65% |
| A node that loses its core in a storm | 0 and 8 frames in gaps from 15 s on. With half as many viewers again on offer, 163,678: **not cured** |
| Servers that lose their core, three times | 17 to 52% of frames shown from 15 s on: **not cured** |

Servers with little to spare fill up again as shed streams come back, since each needs a start and nodes hear only of lateness, not of strain. Shedding for late servers may do more harm than good: the patched 4.0.0, which did not shed, recovered fully on another machine.

The violations of `silence` that we traced were of a viewer who was admitted as the servers slowed. An opening names no gap, so the box said nothing until it was interrupted, 10 s later.

[The next page](bug-slow-spell-keeps-a-cluster-down.md) traces and treats the two cases that are not cured here, and the opening.

## Cost

Nodes with crowds, and strained servers, admit fewer viewers. A storm's controls wait longer. A node that stays too slow stops its newest viewers.

`test_a_disk_that_is_slow` delayed every `pread` of the server. A server now reads its threads' clocks in `/proc` by that call too, so the test froze its loop, as no disk can. The same delay now hits only the disk's files.
