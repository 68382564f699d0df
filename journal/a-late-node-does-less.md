# A late node does less

## The problem

With 6,000 viewers, stopping every process for 1 s left f88545f down for good. Lateness was taken for failure, and each cure for a failure costs time:
resends, links that fall, unicast copies for multicast that seems lost, and flights to peers that are as late.

The rule is that a late node does less for each viewer than a punctual one. [The manual](../docs/failures.md#late-or-dead) has its parts. aebffeea is the first version.

## What the first version missed

It passed a stop of 600 viewers. At full load it still fed on itself, in two more ways, and it had broken one thing.

| Fault | How we knew | Cure |
|---|---|---|
| Multicast was still taken for lost, and the servers' film doubled | 56 such verdicts in one run, on a sound network | A beacon is missed only once the node has joined its group and caught up with its sockets |
| Frames lay unread while timers were punctual. Peers resent them, and reset links as stuck | 3 of 126 seeds of [the overload swarm](a-simulator-with-processors.md) never settled | The time that a frame lies unread counts as lateness |
| Boxes stayed on one slow node among idle peers until they had gaps | Simulated, with the rules switched on and off | A node that is late by itself stands aside |

Our wrong guess, both times, was that a node's timers show how late it is. The third fault showed that the old design had moved those boxes by accident: the slow node's links fell.

## Run

`bench/friday KVOD rush --viewers 16000 --over 35 --stop 1 --stop 5`, on 12 cores of a busy machine, which were nine tenths full. Once each.
The second row has the first two cures, and also a loop that gives waiting sockets more time. Those three were not run apart.

| | Viewers | Gap frames in the 15 s after 1 s; in the next 10 s | The same after 5 s | Multicast taken for lost |
|---|---|---|---|---|
| First version | 13,300 | 1,481,821; 117,177 | 52,383; 636,297 | 56 times |
| Cured | 14,500 to 16,000 | 1,250; 0 | 1,981; 55 | Never |

After the stop of 5 s there was no gap from 15 to 22 s later. Then every role slowed at once, and gaps were rising when the run ended. The cause was not traced, but the whole test suite shared the machine then.

`bench/friday KVOD ramp` on those cores refused the excess and held 17,010 viewers, with 38 gap frames and no interruption. It used 11.3 cores, 3.1 of them for boxes. The aim was 22,000.

## Simulated: each cure's own gain

Gap frames. Each row adds to the one above. A star marks a run that never settled.

| | Seed 24 | Seed 26 | Seed 54 |
|---|---|---|---|
| With the rule for multicast | 16,999* | 51,969* | 76,477* |
| Unread frames count as lateness | 4,195 | 6,292 | 32,849 |

Links fell 33 to 55 times in the first row, and never in the second.

One of three access nodes, which are 39% busy, is slowed for good:

| Its speed | 0.02 | 0.1 | 0.2 | 0.3 |
|---|---|---|---|---|
| The first version's rules switched off | 0 | 0 | 0 | 0 |
| Patient links | not run | 19,548 | not run | not run |
| It stands aside when its lateness is 0.3 s | 56 | 0 | 4,135 | 6,870 |
| And when its film is 0.3 s behind | 0 | 0 | 0 | 0 |

The parts of the first version were not measured one by one. Standing aside has not been run on real processes at full load.

## Two cures that went too far

| Fault, simulated | Cure | Its own gain |
|---|---|---|
| At speed 0.2, a slow node took itself back when 96 of its 120 boxes had left. The peers were busy with those, and put the rest off | It stands aside for at least a second | 267 gap frames became 0 |
| A busy node put off regrouping a box that had stalled. Five seconds after one guest had got its film, it had gaps again | Only better sharing waits. A box that has fallen behind is regrouped at once | The last gap comes under 15 s after the failure, for 15.07. That margin is thin, and may be chance |

Seven kept evenings of the swarm, and twelve seeds of one scenario, no longer show their open bugs. Five of that scenario's next 24 seeds do, so we count none of them as cured.

## At full size it still feeds itself

Run on 34d43c9d, which lacks the two cures above, on 32 cores with nothing else at work. Three times each.

| | 1 | 2 | 3 |
|---|---|---|---|
| `rush --over 200`: viewers, with no gap so far | 69,852 | 69,992 | 69,993 |
| Refusals on the way | 26,409 (the host took processor time away) | 41 | 457 |
| Frames presented, 15 to 25 s after a stop of 1 s | 43% | 51% | 64% |
| Gap frames in the whole run, with a later stop of 5 s | 17.5 million | 18.6 million | 16.8 million |
| `ramp` on 12 cores: viewers at the end | 28,210, collapsed | 39,180 | 38,868 |
| Its gap frames | 12.1 million | 0 | 0 |

No run showed a wrong frame or lost a save. In one run of 1de9a906, the stop of 1 s healed in 8 s, so one of the later changes may have done harm.
The first suspect is standing aside: a node that is the last to catch up would send 4,375 boxes to peers that have only just done so. [That guess was wrong](nobody-asks-for-late-film.md).
