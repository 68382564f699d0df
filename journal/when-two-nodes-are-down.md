# When two nodes are down

## The problem

Admission keeps room for losing one node. The audit's `turmoil` is a full cluster that loses two at a time, during storms, and at
78e294e 38 of 500 fresh variants were late. [The last attempt](late-on-a-full-cluster.md) had concluded that such a viewer waits for a
survivor that has reserved all it may, and that no order of service cures that. The first half was true. But reserved is not sent,
and tracing blocks, reservations and moves showed that the survivors nearly always had the capacity.

## What was wrong

A bare number is a seed of the swarm.

| Seen in | Cause | Cure |
|---|---|---|
| `turmoil-1045`, `-26` | A box sat in a full node's queue for 4.7 s, most of it beside two nodes that had come back. Having fled once, it would not look again for 8 s | The node says that it is full. The box keeps its place, and asks another every 0.4 s |
| Reading | The queue is tried five times a second, so a freed stream went to whichever fresh control came first | What comes free is kept for whoever was turned away |
| 7473 | The survivor sent 15 of its 26 streams while boxes ran dry. Adopted viewers with over 20 s in hand held streams that stood still, or queued ahead of those with 1 s | The queue goes by when film runs out, and those with film in hand lend their streams |
| 3230, 6803 | A full server kept reservations for streams that would not start for 8 to 28 s | Such a feed is lent too, and is asked for as a control until it is needed |
| `turmoil-28`, `-3133` | A box that had just started stayed 0.3 s from a stall for seconds, while its neighbors kept 2 s or more | Blocks go by when they are shown, and the first 0.8 s of a lead is normal play |
| `turmoil-3277` | The repair of one packet waited 1.6 s. Normal play came first in each turn, and took all the room that came free | Repair comes first, up to its floor |
| `heavy-loss-24` | Lines that lose 30% used up that floor | Packets of a block that is about to be shown are normal play |
| `heavy-loss-24` | The survivor sent almost no multicast for 3 s. A shared block is larger by its parity, so smaller ones took each bit of room before it fitted | In its last 0.8 s, backlogs wait for it |
| `turmoil-1147` | A node that came back was filled by newcomers, and refused its own boxes. The audience grew from 95 to 110, and a seek on a survivor waited 22 s | Boxes that come home may use all but the room for a failure |
| 2033 | A seek waited 10 s on a full survivor, while another node admitted newcomers | After 2 s it is told to ask elsewhere |

## Who lends

We tried this on six nodes of 80 streams with boxes of 44 s and about 312 viewers. Two nodes are killed 3 s apart, and stay down
together for 65 s. The figures are sums over three seeds, on scratch builds.

| Lenders | Frames in gaps | Viewers hurt whose own node never failed |
|---|---|---|
| Nobody | 18,793 | 0 |
| Anybody with over 5 s in hand | 2,228 | 9 |
| ... and an adopted viewer gives the stream back when its owner needs it. Chosen | 2,740 | 0 |

We first let only adopted viewers lend, so that the others' reservations stayed untouched. With a 10 s overlap that left 8,690 frames
in gaps of 15,066, against 1,020 when all lend. Calling the loan in keeps the same promise at far less cost. At c8a4c70 the 65 s outage
has 132 frames in gaps, and the 10 s one has none.

## What was tried and dropped

All were settings of scratch builds, and were never committed.

| Change | Result |
|---|---|
| A node that comes back admits few newcomers for 10 s | Late in 1 of 1,000 variants against 3, which is noise, for 5% fewer frames. Letting boxes home did as much for the long waits, for 2.6% |
| A box may go home while a command waits | Nothing. In 2033 home was the node that was down |
| Normal play with a good lead is spread evenly over the second | Nothing |
| Film that is about to be shown does not keep the box's line clear for shared blocks | 4 of 150 hard variants late, against 3 |
| A box joins no group until it has 0.8 s in hand | 1 of 100 hard `turmoil` variants late against 3, but 9 of 20 for `heavy-loss-24` against 7 |
| A shared block in its last 0.8 s merely stops giving way | 15 of 126 hard variants late, against 16. With backlogs waiting for it, none |

We expected the order of sending to be the whole cure. Alone it took 100 variants from 7 late to 6. The full node's word and the
order of the queue alone left 18 of 260, all of them short stalls of boxes that had just started. Only together did they work.

We did not build admission against the *next* failure while a node is down. With three nodes it would admit half as many.

## Result

Simulated, on variants that nothing was tuned on. The gains are shared with other changes of the same day to leads and merges.

| | 78e294e | 905aec4 |
|---|---|---|
| `turmoil` 10000 to 10499, records that break a promise | 38 | 0 |
| ... frames played in each | 211,868 | 203,845 |
| ... refusals in each | 1,633 | 1,696 |
| ... seconds stalled in each, excused ones too | 1.13 | 0.18 |
| ... controls at p99 | 1.65 s | 1.26 s |
| match-night, planned: sessions refused, of 200 allowed | 33 | 100 |

At c8a4c70, variants 11000 to 11499 have no broken promise either. Most of the 3.8% of frames belonged to viewers who had been
admitted in the places of boxes that were away. We think that match-night's refusals have the same cause: they rose from 33 to 92
over the commits that include it.

## What is left

Of the swarm's ten seeds with several nodes down, four are still late at c8a4c70.

| Seed | Survivors | Audience | They sent | Was there capacity? |
|---|---|---|---|---|
| 403 | One access node of 16 streams, for 4 s | 19, on 20 titles, with boxes of 8 s | 12 to 16 | No. 13 may be reserved, and there is little to share |
| 4143 | One access node of 19, for 6 s | 23, with boxes of 6 s | 18 or 19 | No |
| 4744 | One access node of 18, for 7 s | 25 | 17 or 18 | Not while leads and patches are paid for. It has only two titles |
| 8428 | Two servers of 12, for 6 s | 24, on 20 titles | 13 to 21 | Probably: all 20 reservations were held, but not all were sending. A box that reboots meanwhile is blank for 2.2 s. Not cured |

We also picked, from seeds 100,001 to 130,000, the 490 in which two faults overlap on a cluster too small for that. The release
fails 27 and c8a4c70 fails 21, so little has changed there. We read the seconds around 25 such failures on an earlier build. In 14,
one access node was left with more viewers than it may reserve streams, and was sending four fifths of its budget or more.
On nodes this small the margin for repair and bursts is a sixth of the budget, and we have not let failover spend it.
