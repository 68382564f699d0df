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

## Cost

Nodes with crowds, and strained servers, admit fewer viewers. A storm's controls wait longer. A node that stays too slow stops its newest viewers.
