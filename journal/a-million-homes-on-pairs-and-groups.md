# A million homes, on pairs and with the store in groups

## The question

Does million-thin, on 28 pairs and with four groups for viewers, hold through its storm, power cuts and partitions?
To hold is to have at least 245,000 watching, with no collapse, no wrong frame and no lost save, and a p99 of 1 s or less for saves and for controls. Every gap must be on a machine that is shown to have been starved.

One machine has not the cores to say. [The last try](a-million-homes-on-separate-machines.md) had one group and no governor, and its boxes were starved.

## The answer is no: a pair's main thread

203,165 watched, with no wrong frame and no lost save. The store and the boxes, which hid the rest last time, now had room. **Pairs shut their doors at 5,600 to 9,500 viewers, where up to 12,000 came.**

There were 204 rented machines with 806 AMD EPYC cores, an MTU of 1,500, and relays in place of multicast: 48 servers of 3 cores, 56 access nodes of 4 or 6, 30 relays of 3 or 6, 6 of 8 for the store's 15 members, and 64 of 4 for the boxes.
The machines that walked through memory fastest were given to the access nodes. Traffic passes through a tunnel on each machine's own cores, and the hosts stole from 1 to 58% of a machine's time, 10% of the middle one's.
A power cut is a kill behind a filter that drops all of the machine's packets. So it is silent, but loses no unsynced write. Access nodes and servers have none that matters.

| | Aim | Run 1 |
|---|---|---|
| Program; core-hours | | f62abf13; 297 |
| Viewers, mean from 480 s | 245,000 | **203,165** |
| Refusals | | 554,248 |
| Wrong frames; lost saves | 0; 0 | 0; 0 |
| Starts: median, p99 | | 122 ms, 269 ms |
| Controls: median, p99, longest | p99 of 1 s | 64 ms, **6.3 s**, 107 s |
| Saves: median, p99, longest | p99 of 1 s | 135 ms, **1.6 s**, 14 s |
| Stalls; frames in gaps | No collapse | 75,039; **6.8 million** |
| Broken | | `isolation` 990,040, `resume` 2,291, `refusal` 1,343 |

## Where the time went in run 1

`bench/where-time-goes` made these, as in [the first table](where-the-time-goes.md), whose limits are counted in the same way. [Its whole output](a-million-homes-by-machine.md) has each machine's stolen time. Triples are half; 90%; the last, in seconds from the phase's beginning.

| Phase | Limit | Viewers done | Access nodes done | Boxes' machines done | Why the last were last |
|---|---|---|---|---|---|
| Gathering: 252,000 seats filled | About 250; 420; 480 | 280; **never** | | | Every pair but the lightest had booked all of its processor time |
| 10,000 viewers skip, in 30 s | 15.2; 27.0; 30.0 | 15.3; 27.1; 54.9 | 30.1; 30.1; 54.9 | 32.7; 54.9; 54.9 | The collapsed pair, and waits for booked time |
| The storm: 21,889 controls and starts in 10 s | 5.0; 9.0; 10.0 | 5.9; 10.0; 16.2 | 10.1; 14.9; 16.2 | 13.7; 15.9; 16.2 | **Waiting, beside idle cores.** Of the slowest 1%, 32% were on a node that lost 1% of its time |
| An access node loses power: 545 move | 0.07 | 1.14; 2.35; 9.08 | 9.08 | 1.58; 5.47; 9.08 | That pair had collapsed already, so this fault tested little |
| A server loses power: 578 controls and starts | 0.61; 0.96; 1.05 | 0.67; 1.04; 1.64 | 1.03; 1.21; 1.64 | 1.05; 1.55; 1.64 | Half were on a node that was losing 49% |
| An access node is cut off: 5,542 move | 0.07 | 0.66; 1.06; 1.40 | 1.40 | 0.92; 1.28; 1.40 | More work: the survivor's main thread was full |
| A third of the store is cut off: 20,923 saves | 0.52; 0.92; 1.02 | 0.83; 1.49; 2.70 | 1.56; 2.03; 2.70 | 2.04; 2.42; 2.70 | Waiting for elections |

The limits of a start, a control and a save are 52, 48 and 23 ms, so the typical ones took 2.3, 1.3 and 5.9 times as long. The shares below are of each role's cores, in steady play from 480 to 490 s.

| Role | kvod's cores | Computing | Sending | Receiving | On disk, or awaiting it | Waking, and the rest of the kernel | The tunnel, and the measuring | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Access nodes | 31.2 of 256 | 7.9% | 2.2% | 0.9% | 0 | 1.2% | 17.3% | 10.9% | 51% |
| Servers | 9.2 of 144 | 3.9% | 1.6% | 0.2% | 0 | 0.6% | 12.3% | 8.9% | 69% |
| The store | 12.1 of 48 | 17.7% | 1.3% | 0.6% | 2.8% | 4.2% | 9.0% | 10.8% | 53% |
| Relays | 7.4 of 102 | 0.9% | 5.1% | 0.4% | 0 | 0.8% | 20.8% | 15.6% | 53% |
| Simulated boxes | 32.0 of 256 | 8.5% | 1.2% | 1.0% | 0 | 1.8% | 15.4% | 13.7% | 52% |

Access nodes spent 7.9 cores in the kernel's sending and receiving, so they took about four times what their packets need.

### Viewers: the survivor's main thread

On machines that lost under 5% of their time, the main thread ran for 12% and 5.5% more for each 1,000 viewers. A viewer of this long catalog brings 2.4 feeds.
Nodes refused newcomers while that thread ran for only 30 to 40%, so **we first took the door to be timid**: by that line one survivor could carry 12,000 at 78%.

The partition showed otherwise. Its survivor took 9,500 viewers while its host took a quarter of its time. The thread ran for 80 to 92% through all 30 s, and at 746 s the node shed 4,400 streams. So the door is about right, and the thread must become some 1.5 times cheaper.

| In the main thread of a node with 4,481 viewers, with what it calls | Share |
|---|---|
| Links to 48 servers, both ways | 13% |
| Regrouping | 12% |
| Reading its sockets | 10% |
| The sender | 9% |
| Making each block that arrives | 8% |
| `Feeds::flowing`, which walks every feed at each beat | 5% |
| Finding a title among 60,000 | 4% |
| Tidying the synch buffer | 4% |

### Controls: time that is booked and not used

In the storm 98% of all waiting, outside the collapsed pair, was for `booked_time`. On one node 190 rewinds queued for up to 11 s while its main thread ran for 30 to 37%, and 25 other nodes had a p99 of over 3 s.
A pair that has shut its door has little left for controls, since the rest is kept for a failure. In stretches of 20 s with no storm or fault, the p99 was 230 to 600 ms.

### Gaps

| Where | Gaps | What the machine lost to its host |
|---|---|---|
| One pair, from about 330 s to the end | 873,849 | 49% and 61%, for minutes |
| The survivor of the partition | 63,623 | 25%, and 48% in its worst second |
| One machine of boxes, for 10 s | 898 | 70% |
| Elsewhere, on a node or box machine that lost 37% or more of a second just before | 20 | |
| On no starved machine; five as the cut node came back | 6 | |

**The pair's collapse is the product's too.** Boxes fled from the slower node to the less slow. That one then held 4,100 to 5,700 sessions on a capacity of 1,600 to 5,800 streams, and did not recover in eight minutes.
A node sheds streams, but no sessions, and a box with no picture goes on asking.

### Saves

Four groups took 20,000 saves a second with a p99 of 350 to 510 ms, where one group had waited for minutes. The miss came while a third of the store was cut off: one of the remaining machines then lost 30 to 54% of its time, and the p99 was 2.9 s.
See [choosing a member](choosing-a-member.md).

We had feared that a store machine's loss would cost film. It raised the access nodes' processor time by 5% for 3 s. The stalls [on one machine](friday-with-groups-and-the-governor.md#when-a-machine-of-the-store-dies) came from dozens of nodes shaking hands on the same few cores.
There TLS took 0.7 cores at rest, 2.0 every tenth second, as all nodes asked the guards anew, and 1.5 for 2 s after the kill. Three quarters of that was P-384, which that machine's OpenSSL is set to prefer.
Which curves to use is the operator's choice, so the cure is fewer handshakes. With connections to the guards kept, and the ranking of members, one run of the same 3,600 viewers took 0.3 cores at rest, 0.8 at most, and 0.5 for those 2 s. The member's return still took 1.2.

## The next question: is the pair all that fails?

No cure has made the main thread much cheaper yet, so pairs would only miss again. With the same 56 nodes in hubs of eight, a node keeps a seventh of a peer's load free.
Do the store, the storm and the faults then hold with all 252,000 watching? Only `cluster.hub_size` changes. This cannot turn the first answer.

### Run 2: nearly

It had fresh machines of the same sizes, and took 285 core-hours. The program had since gained kept connections to the guards, and [the ranking of members](choosing-a-member.md). So the two runs differ in hosts, hubs and program, and measure no cure alone.

| | Aim | Run 2 |
|---|---|---|
| Viewers, mean from 480 s | 245,000 | 249,634 |
| Refusals | | 48,948 |
| Wrong frames; lost saves | 0; 0 | 0; 0 |
| Starts: median, p99 | | 153 ms, 1.04 s |
| Controls: median, p99, longest | p99 of 1 s | 69 ms, 507 ms, 11 s |
| Saves: median, p99, longest | p99 of 1 s | 168 ms, **1.18 s**, 14 s |
| Failover: median, p99, longest | | 572 ms, 937 ms, 1.13 s |
| Stalls; frames in gaps | | 11,190; 218,617 |
| Broken | | `isolation` 36,923, `refusal` 46 |

| Phase | Limit | Viewers done | Access nodes done | Boxes' machines done | Why the last were last |
|---|---|---|---|---|---|
| Gathering: 252,000 seats filled | About 250; 420; 480 | 258; 429; 575 for 99% | | | Nodes that lost a quarter or more to their hosts refused their newcomers |
| 10,000 viewers skip, in 30 s | 15.1; 27.2; 30.0 | 15.2; 27.2; 30.4 | 30.1; 30.2; 30.4 | 30.1; 30.2; 30.4 | Of the slowest 1%, 24% were on a node that was losing 56% |
| The storm: 27,191 controls and starts in 10 s | 5.0; 9.0; 10.0 | 5.1; 9.1; 11.9 | 10.1; 10.3; 11.9 | 10.1; 10.4; 11.9 | 44% were on a node that was losing 44%. None waited for booked time |
| An access node loses power: 5,990 move | 0.07 | 0.55; 0.82; 1.13 | 1.04; 1.13; 1.13 | 0.71; 1.04; 1.13 | All wait to be sure of the silence |
| A server loses power: 575 controls and starts | 0.57; 0.93; 1.05 | 0.62; 1.00; 1.62 | 1.03; 1.18; 1.62 | 1.04; 1.20; 1.62 | Half were on a node that was losing 58% |
| An access node is cut off: 4,561 move | 0.07 | 0.60; 0.84; 1.13 | 1.07; 1.13; 1.13 | 0.81; 1.07; 1.13 | 70% went to one peer |
| A third of the store is cut off: 24,625 saves | 0.52; 0.92; 1.02 | 0.89; 1.18; 4.98 | 2.27; 3.96; 4.98 | 1.57; 1.72; 4.98 | 70% were on a starved machine of boxes |

In steady play kvod took 40.9 cores on access nodes, 11.3 on servers, 16.5 in the store, 7.2 on relays and 46.2 for the boxes. Every role was at least 42% idle.

**Nothing collapsed.** One node lost 63% of its time and fell to 196 viewers, and its peers took the others. The like had sunk a pair.

| Where | Gaps |
|---|---|
| Two machines of boxes, which lost 40 to 76% of a second just before, and whose links dropped 100,000 and 121,000 packets | 29,925 |
| Another node or box machine that lost 40% or more | 639 |
| One that lost 25 to 40% | 619 |
| **On no starved machine** | **13** |

Eleven of those 13 came in the last 5 s, on a node that lost a tenth of its time. It adopted 517 boxes in a second, and its sockets overflowed. We did not trace whose boxes they were.
So four cores for 4,000 boxes were not slack enough, against a host that takes two thirds.

**Saves miss by a little, and not because of the boxes.** Without the three worst machines of boxes, 1.4% still took over 1 s. Of those, 34% came from 610 to 630 s and 35% in the last 10 s, each time while a machine of the store lost 40 to 52%.
Another 16% came while a third of the store was cut off, or just after. Like theft at 510 and 650 s cost little, and the bad spells at 480, 610, 720 and 830 s lie about a compaction's period apart.
So we take the cause to be a compaction on a member that is short of time, at the end with a second member still catching up. Members do not log compactions, so that is not shown.

## What stands in the way

| Measured | What would help |
|---|---|
| A survivor's main thread carries 9,500 viewers at most | A thread that is 1.5 times cheaper, or hubs of more than two |
| Controls wait for booked time in a full pair | Let them borrow the time that is kept for a failure |
| A pair of starved nodes does not recover | Shed sessions, and not only streams |
| Saves wait when a starved member compacts, as we think | Log each compaction first. Then more groups, or shorter steps |

The loss of a site with 24,000 reboots has not been run.
