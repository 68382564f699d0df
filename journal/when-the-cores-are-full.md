# When the cores are full

## The problem

On 32 quiet cores, big-node and largest-node had mass gaps with no fault in three runs of six, and storms held controls for 19 to 69 s. **This is traced in part, and not cured.**
All figures are **run**. `bench/strain` made them: it samples each thread's running and waiting once a second, beside the nodes' counters. "60/33" is a thread that ran for 60% of a second and waited for a core for 33%.

## What gives out

This is largest-node, with the changes that are listed below. Its storm begins at 90 s. Two runs with none of them had much the same threads' figures, and one of those collapsed.

| Second | Busy cores | Head | Busiest lane | Sent, GB/s | Of it repair | Boxes' messages dropped as stale | Frames in gaps |
|---|---|---|---|---|---|---|---|
| 75 | 18 | 54/3 | 30/8 | 6.4 | 0.07 | | 0 |
| 90 | 26 | 78/14 | 48/31 | 8.4 | 0.07 | | 0 |
| 93 | 25 | 80/17 | 43/24 | 7.6 | 0.09 | 4,200 | 3 |
| 95 | 26 | 76/20 | 46/29 | 8.3 | 0.08 | 15,900 | 79 |
| 105 | 27 | 60/37 | 65/32 | **11.6** | 0.07 | | 36,100 |
| 120 | 28 | 74/20 | 54/42 | 7.0 | 0.12 | | 109,000 |

1. **The machine is full at about 26 of its 32 cores.** From there every kind of thread waits for a quarter of the time. The simulated boxes take 12 cores, the servers 5 and the node 7.
2. **The head gives out first.** In each of three runs it began to drop boxes' messages as stale in the seconds in which gaps began.
3. **The node then sends far more than it has booked,** up to its whole link, with fewer viewers than before. That saturates the lanes, and it did not recover before the run's end. The excess is not repair.

We believe that the excess is private copies for a crowd. A rider who has not confirmed its group gets its own copy of each block, for which no processor time is booked, and confirmations are what the late head drops.
That is a reading of `Stream::release`, and **no counter has shown it**. Restarts of stalled boxes could do the same, since they have a failure's priority and pass by the account of time.

| Suspect | What we saw at the onset |
|---|---|
| First touch of memory | Wrong. The machine took under 0.4 GB of new memory a second |
| Socket buffers, or readers | Wrong. Mostly under 160 reads were lost a second, and none at the boxes. A reader ran for 30% |
| Servers, box hosts | They wait like all the rest, but no thread of theirs ran for over half of the time |
| The synch buffer | It is full from the ramp on. Up to 650 pinned blocks a second were evicted as gaps began, which may add to them |

big-node had no gap in five more runs, so its one collapse is untraced. It fills the same 24 to 26 cores, and its door shuts at 8,900 to 9,900 viewers.

## Smaller machines do not show it

A largest-node of 16,000 on 16 faster cores admitted about 13,000 and had no gap, twice. Its head was never full, and under 80 copies a second went to riders who were not yet in their group.
Thousands of controls waited instead. The door leaves controls 3% of the booked time for lasting work, and a storm's own strain lowers the measured capacity by more than that.

## A second way to feed an overload

With box hosts at idle priority on 8 cores, late boxes asked for whole blocks. Repair rose from 46 streams to 2,400, and the node fetched 3,000 blocks a second again, which used up its allowance for real losses.
That too goes on the link's spare. The rule that both cases lack: **a node with no processor time to spare has no spare link.**

## Controls behind a dead peer

In hub-of-two-storm about 100 controls waited for 30 s at a survivor that was half idle. A peer that is down is taken to have the processors that it last measured, and it died in a storm.
The survivor's own viewers would not fit in those, so none could leave a crowd. With such a peer's time taken as ample for controls, 0 and 2 were still waiting at 105 s, for 76 and 94. That cure is in the product, but has not been run by itself.

## What lost

Four tunings were run together, with that cure and a bound on whole blocks sent again. They are in `bench/full-cores`. Each cell has every run.

| | Watching, before | With them | Stalls, before | With them | Frames in gaps, before | With them |
|---|---|---|---|---|---|---|
| largest-node | 18,344; 18,406 | 18,297; 18,714; 17,791 | 428; 36,550 | 3,617; 27,541; 29,959 | 60; 2.3 million | 20,092; 1.2 and 2.5 million |
| big-node | 9,450; 9,284 | 9,930; 9,464; 8,941 | 0; 0 | 0; 0; 1 | 0 | 0 |
| hub-of-two-storm, before cut to 110 s | 7,738; 7,861 | 8,734; 8,531 | 105; 86 | 425; 464 | 0; 0 | 1; 2 |
| hub-of-two | Not run again | 8,051; 8,211 | | 32; 65 | | 0; 0 |

| Tried | Verdict |
|---|---|
| Find the cost of waking up at a light load too | Probably what let the pairs admit more. Their survivors then stalled viewers as guests landed, with the head at 82/17. The door was not too timid for a landing |
| Keep a fifth of a stream for each viewer of a crowd | No fewer were admitted, beside the change above. More controls were granted early in the storm, and all three runs had mass gaps |
| 1,400 streams a lane, for 2,000 | In a storm a lane went from 54/30 to 47/32. On a full machine more threads gain little |
| Touch a restarted node's buffer once a page, at low priority | The survivor's head waited for 45 to 48% meanwhile, for 48 to 55% |
| Box hosts at idle priority | The node no longer feels that the machine is full, admits more than the boxes can play, and collapses. Starved boxes' sockets seem to use up the kernel's UDP memory too, which spoilt a run beside it |

## Next

Count private copies by cause in largest-node on 32 cores. If they are the excess, take a crowd of 64 or more that has been told to join as having joined, and bound a late node's whole blocks at 40 streams and 2% of its viewers.
If restarts are, hold them to the account of time. Then run the cure for a dead peer by itself.
