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
