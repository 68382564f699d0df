# Nodes could not tell who filled their cores

**Found by** a model, in runs of Friday and of small scenarios.

## How it showed

| Case | Result |
|---|---|
| Friday's ramp on 12 cores | It admitted 32,000 viewers, filled the cores, and in one run of four lost a million frames |
| slow-lines and two busy-streets on four cores of a busy machine | Nodes that ran for a tenth of the time refused newcomers. slow-lines had 1,029 refusals, and held controls for 79 s |
| Three simulated servers of 50 streams each, nearly full, after a slow spell | Gaps went on past 15 s on 29 seeds of 32 |

## Cause

A node judged shared cores only by how long its threads waited, and that misleads both ways.

- On 12 cores the busiest head waited for 20 to 30% of the time at 24,000 to 28,000 viewers, and for 65% at 29,000. The warning came with the harm.
- Beside strangers, a small node's head waited for 15 to 50% of the time, whatever its viewers. The meter took that to grow with the work, and a node of a pair keeps two thirds of its time for its peer.

A server with under 100 streams never took itself for short of time, however strained. An access node did, from 32 sessions.

## Fix

Each node reads the processor clocks of its cluster's processes on its machine, once a second. Its door is shut while they fill over seven eighths of its cores.
If they fill under half, and the node itself has little work, its waits count only beyond half of the time. Servers now have the access node's rule for small loads.

## Wrong guesses

| Tried | What came of it |
|---|---|
| The kernel's count of idle time | Not built. It takes a compiler at idle priority for a rival, and would shut every door on a machine that runs tests |
| A door at 80%, which found children only through a process's first thread | It missed etcd, and admitted 29,000 |
| A door at 85%, and at 90%, side by side, once | 22,585 and 25,722 viewers. The longest controls took 261 and 362 ms, where they had taken 10 s |

## Tests

`StrainedNode.TakesNoNewcomerWhileItsClusterFillsItsCores`, `CoreMeter.*`, `SiblingClocks.*`, `StrainMeter.TakesNoAccount*` and `SmallFiniteCpus.*`. The simulator gives each node its own processor, so no seed guards the first two fixes.

## Run

| Case | Result |
|---|---|
| The three small clusters on four cores, once | Every promise kept. slow-lines had no refusal, and its longest control took 4.2 s |
| The small simulated servers | Gaps go on past 15 s on 17 seeds of 32: better, and **not cured** |

On 32 otherwise quiet cores, once each:

| Case | Viewers | Result |
|---|---|---|
| The ramp on 12 cores, before | 32,053 | `isolation` broken 204 times, and `refusal` 131. The longest control at full load took 5.4 s |
| The same, after, side by side with it | 25,744 | `isolation` 5 times, all stalls in the first 5 s; no gap; 244 ms. `refusal` 514 times, all for newcomers who were refused while the checker found the service far from full |
| Two more after, side by side, on other seeds | 23,424 and 24,609 | `isolation` 19 and 17 times, mostly stalls and gaps in the first 6 s; 363 and 260 ms. `refusal` 806 and 786 times, all of that kind |
| friday-thin, after, on seed 4412 | 69,992 | 6 refused, no stall or gap, and every promise kept |
| The ramp with a door at 90%, and no second one beside it | 30,401 | `isolation` 1,488 times. Those that were traced fell in one spell of four seconds |

Three ramps that were the first work of a fresh machine broke `silence` 6 to 12 times, within their first 7 s: a few boxes were not run for over 2 s. Three more such ramps did not, nor did the three that came after other work. We guess that first touches of memory held their hosts up.

## Tried on what is still open

Each row is one run. None of these changes was kept.

| Case | Tried | Result |
|---|---|---|
| largest-node | Newcomers leave 18% of the time to controls, not 10% | 16,839 viewers, 230 stalls, `isolation` 4 times |
| | They leave 15%, and 0.7 of a stream for each of a crowd, and a control's start counts 2.5 times as much | 14,555 viewers and every promise kept, but controls waited 21 s |
| | 0.45 of a stream, and 1.6 times, on a host that took cores away | 15,599 viewers, 170 stalls, `isolation` 7 times, and 22 s |
| | At a busy node, a jump waits for 0.9 s of film, as on a slow line | 16,891 viewers, 9 stalls, and 5.5 s. `isolation` once, as the old picture ran out in the wait. This is the best lead |
| hub-of-two-storm | 0.45 and 1.6, on that host | 8,700 viewers, 2 frames in gaps, `resume` once |
| Four servers that are moved to one core and lose it for 5 s | Taking streams back at 0.4 and 0.2 of the pace, or only while servers are under 100 ms late | 29, 30 and 42% of frames were gaps from 15 s on, and 39% in another run with no change |

In that last run the core was full before the spell, and sent 1,427 of 1,750 streams. Within 8 s of the spell the access node had taken back all but 74 viewers, though the core was full again.
It needs the servers' word that they have no time, and to stay below the load at which it last failed.

## Cost

A cluster that shares a machine with its boxes admits fewer. A small node among strangers is bolder, and learns of its limit only when it runs late.

The ramp on 12 cores was run three times on each of two commits, in turn, on a machine that did nothing else.

| | Before, at ba13d4dc | After, at e86939e9 |
|---|---|---|
| Viewers | 38,995; 38,637; 33,551 | 29,208; 28,678; 30,136 |
| Frames in gaps | 3,993; 1,502; 5,131,451 | 0; 0; 0 |
| Violations of `refusal` | 12; 0; 1,272 | 254; 1,107; 168 |
