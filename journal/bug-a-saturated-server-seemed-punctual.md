# A saturated server seemed punctual

**Found by** an engineer (a model), in a third try at [servers that stay down after a slow spell](bug-slow-spell-keeps-a-cluster-down.md). That is milder now, and **not cured**.

## How it showed

On faster cores the tester's case passed unchanged, with 1,750 and with 2,600 viewers, since the servers had time to spare. So three busy loops were left on their core after the spell.
They could then send about two thirds of what 2,200 viewers needed. Within 8 s the access node had taken all of those back, and from 15 s on about half of their frames were shown.

## Cause

An access node learns that a server is late from the length of that server's turns. A saturated server has short turns: those that were traced told of under 35 ms, while their film was over 2 s behind.
So the node shed nobody, restarted every stalled viewer, and fetched nearly 3,000 overdue blocks a second. The earlier try at taking streams back only from servers that were under 100 ms late had the same figure to go by.

Simulated servers have long turns when they are saturated, so no seed showed this. `SmallFiniteCpus` fails for another reason. Its links fall in the spell, and the first servers to return take all the streams.
One is left with 53 to 60 where it can send 51, beside one with under 45, and nothing moves them.

## Cure

A server that rations its film, with a quarter of its streams behind, tells its links that it is late.

## What was tried

`bench/full-cores/late-servers.patch` has the switches. Only X1 is in the program.

| Switch | Rule |
|---|---|
| X1=0.15 | The cure |
| X2 | A spent server keeps no room for a failure |
| X3 | A server that is behind denies starts and further streams |
| X4 | A node takes streams back only while its own film is on time |
| X7 | A node that has shed goes on while it loses ground, though few pictures are missed |
| X8=0.3 | A node that loses ground sheds once its servers are 0.3 s late |
| X10 | While any server's door is shut, the one with the fewest streams is asked first |
| X11=2 | A node that lost every link waits 2 s for all servers before it orders |
| X12=0.05 | A server that is behind revokes a twentieth of its streams a second |

**Run**, on five cores of a noisy machine, for 11 s from 15 s after the spell. Each cell has every run. A viewer who stays interrupted has no gaps.

| | Frames shown, % | Frames in gaps, thousands | Viewers with a gap or stall |
|---|---|---|---|
| None | 45; 52; 46 | 151; 80; 179 | 1,341; 1,190; 1,576 |
| X1 | 65; 57; 50 | 48; 57; 58 | 1,078; 1,558; 991 |
| X1, X4 | 50 | 85 | 797 |
| X1, X7 | 42 | 211 | 1,590 |
| X12 | 52 | 48 | 698 |
| X1, X12 | 55 | 24 | 509 |

Two runs of X3 were spoilt: the host was so busy that the node admitted under 1,300.

**Simulated**: the seeds with a gap from 15 s on.

| | Servers of 50 streams | Of 150 |
|---|---|---|
| None, or X1 | 8 of 18 | 4 of 6 |
| X2 | 23 of 24 | 6 of 6 |
| X3 | 11 of 24 | 5 of 6 |
| X1, X8 | 13 of 16 | 3 of 4 |
| X10 | 6 of 18 | |
| X1, X12 | | 6 of 6 |
| X10, X11, X12; with X1 for the larger | **1 of 18** | 6 of 6, with 80 times the late gaps |

X12 is the best lead, since it harms the fewest viewers on real processes. It was left out because it leaves gaps on the seed of `FiniteCpus.NearlyFullServersGetTheirViewersBackSoonAfterASlowSpell`.

## Cost

While most servers are that far behind, access nodes catch up: they put off regrouping, and ration their asks. The death of such a server is found a little later.

## Tests

`StrainedServers.*`. `SmallFiniteCpus.ExpectedToFail*` still fails.
