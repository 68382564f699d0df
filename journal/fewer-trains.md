# Fewer trains to groups, and beside them

**Problem.** A train costs the kernel nearly the same at any length: in a tight loop, 6.5 µs for 8 packets and 8.5 for 43. A line's queue holds 43, and a box may hear four groups, so a group sent 33 trains of 8 for each block.
With every title on flash, where most film is shared, the lanes took 512 of the node's 790 µs a viewer-second. Sharing cost more than it saved.

## To a group

| Option | Verdict |
|---|---|
| Give each group a slot in time, so that no two trains of 43 meet | Groups that share a box would need different slots, across threads, and while catching up. Not built |
| Trains of 32, for 9 a block with the parity | A box that flees to a peer goes on hearing the group, and the peer leaves room for only 16. Not built |
| Short trains whenever the group is behind | A late node would triple its own work. Not built |
| Each lane reports its crowded lines to the group's lane | A line forgets a group only when it next sends, so the counts would go stale. Not built |
| **Trains of 24 while the group has its boxes' lines to itself, as the head judges** | Built: 12 trains a block for 34. It counts as three groups, so private film still fits beside it |

The head makes every join and leave, so it tells the lanes before it tells the box. A line goes on allowing for a long train for 100 ms. A late group makes up no more packets than it did before.
Without the shortening at a join or leave, `LongTrains.OverfillNoQueueAsBoxesComeAndGo` fails.

**Run** once each, one after the other: 2,000 viewers of `bench/peers/all-on-flash.toml`, on 8 cores of a busy machine.

| For each viewer-second | Short trains | Long ones |
|---|---|---|
| Messages that all processes sent | 25.6 | 16.3 |
| The lanes, µs | 488 | 391 |
| The node's other threads, which did the same work in both | 230 | 293 |
| Packets that overran a line, in the whole run | 1 | 0 |

Scaled by the other threads, the lanes fell to about 310. **Simulated** with 160 viewers of three titles and 95 controls, no packet overran a line either way. Through the faults of `failures`, 8,054 did against 7,890.

A crowd of thousands always has somebody coming or going, and so mostly keeps short trains. That costs the node nothing worth having.
Boxes in a service group always get short ones, though a large group's queue would have room. The head would need to know its size.

## Beside groups

In the storm of largest-node the lanes went from 3.7 cores to 5.7. We had blamed the starts' parity, which was 1%. We counted trains in a **simulated** storm of 900 rewinds in 10 s.
Most boxes were hearing two to four groups, counting those that they had just left, so their own film went in trains of 16, 8 and 3.

A line keeps 11 packets of its queue for trains that are a tick early or late. What a tick adds depends on the rate of the private film, which the groups have cut. That room now shrinks with it, which gives trains of 19, 12 and 6.

| In the storm | Before | After |
|---|---|---|
| Private trains a second, in its two busiest spells of 4 s | 12,500; 11,000 | 10,700; 8,400 |
| Packets that overran a line, on four seeds | 2, 0, 0, 9 | 2, 0, 0, 0 |
| Stalls, all under 20 ms | 0, 2, 1, 3 | 3, 1, 0, 1 |
| Controls at p99, ms | 204 to 212 | 204 to 213 |

That film still takes about three times the trains of a box that hears no group. The cure would be for policy to put a rewinding box in fewer groups.
