# Friday's slowest save

## The problem

The whole of friday-thin, run at `efc1d2f4` on 32 quiet cores, kept every promise with no stall or gap. It missed one target: of 2.2 million saves the longest took 4.9 s, for 3.

We guessed the cut of the store's leader. **That was wrong.** The history has three spells of saves over 1 s:

| From | What happened | The longest | Others over 3 s |
|---|---|---|---|
| 490 s | No fault. For 3 s, batches took about 450 ms | 4.9 s | 2 |
| 616 s | The same | 4.6 s | 3 |
| 660 s | The leader is cut off | 3.3 s | 0 |

In the first two, the nodes that fared worst answered nearly all of their own viewers within 1.5 s. The tail was the box's. It tried its own node twice, and then its 15 peers in turn, at 0.4, 0.8, 1.6, 3.2 and 5.2 s.
But [a node sheds strangers' saves while the store is slow](friday-on-real-processes.md#saves-after-an-outage). So by our reading a box that had lost two packets asked only those who would not serve it, and each further loss doubled its wait.
The slowest saves were answered at just those times.

## Options

Worked out from the constants, with no jitter.

| | Tries within 3 s: own node, peers | Tries in 10 s of an outage |
|---|---|---|
| Before | 2, 3 | 9 |
| Nodes keep strangers' saves too | 2, 3 | 9, and each copy is work for a store that is slow already |
| No wait over 0.6 s | 2, 5 | 19 |
| Every other try through the own node, and the first six waits at most 0.6 s | 4, 3 | 10 |
| **The fourth and fifth tries go to the own node too** | 4, 3 | 11 |

Repeats through the own node cost the store nothing, as they wait under one key. We built the fourth row first. It made a box whose node is cut from the store wait 0.6 s longer for its second peer, and the last row delays nothing.
Two more tries, each lost one time in fifty, should turn eight such saves in a run into one in 300 runs.

## Run

At `4d988bd9` the whole of friday-thin met every target, once. The longest save took 2.6 s. All those over 1.6 s began within a second of the cut of the store's leader, so that election is now the thin margin.

## Three runs for 5.0.0

The manual gave the run above as 5.0.0's, which it was not: 69,993 viewers, 10 refused, 139 ms for controls and 19.8 cores. These are of `09b95cf3`, on 32 cores that ran nothing else. Each kept every promise, with no gap.

| Seed | Viewers | Refused | Stalls | Starts, p99 | Controls, p99 | Failover, p99 | Saves, p99; longest |
|---|---|---|---|---|---|---|---|
| 5101 | 69,992 | 6 | 0 | 372 ms | 137 ms | 507 ms | 426 ms; 2.7 s |
| 5102 | 69,993 | 7 | 0 | 362 ms | 137 ms | 480 ms | 399 ms; 2.3 s |
| 5103 | 69,992 | 6 | 1 | 386 ms | 137 ms | 478 ms | 405 ms; 2.2 s |

They took about 17 cores, averaged over the whole run. That includes the ramp, so it does not show a gain on the 19.8.

## Three more runs, on 9a1025bd

Seeds 6101, 6102 and 6103 met the targets, with 69,993 viewers on average, 5, 2 and 4 refusals, and no gap. But 6102 broke `isolation`. Four viewers stalled for 534, 395, 317 and 96 ms, between 303.0 and 303.5 s. That is in the ramp, before any fault, and before stalls are counted for the targets.

We kept no logs, so we cannot tell the service from the machine. Its processors waited 10.5 s for their host in that run, and 6.5 and 11.9 s in the two that passed. No older program was run beside it.

That seed's first 340 s were then run three more times, on b6520bac, and nobody stalled. No box host was over 24 ms late, and at least 12 cores were idle around 303 s. That fits a pause of the first machine, but does not rule out a rare race. The failed run stands in the figures.
