# Two questions for separate machines

Both answers are no. 248,000 real boxes got no wrong frame and lost no save, but they stalled, and their saves waited for up to five minutes.
A pair carried 84% of its link and kept every promise only when its link from the servers was not capped.

The machines were rented virtual ones on AMD EPYC hosts, with an MTU of 1,500 and relays for multicast. Each one's traffic passes through a tunnel, which is one thread on its own cores and was full at 110,000 to 200,000 packets a second.
The hosts were shared: the kernel's `steal` count shows them taking up to 60% of a machine's time, for minutes. Six clusters took 612 core-hours. Every row below is one run.

## Does a million homes' night hold through a storm, a power cut and a partition?

One machine cannot say: it has not the cores, and a killed process loses no unsynced write.
`scenarios/million-thin.toml` has the 252,000 viewers, 28 pairs and 60,000 titles, at 24 kbit/s, in 14 minutes. Rented machines have no room for flash, so it has 48 servers.
The storm is at 560 s. An access node loses its power at 573 s and a server at 690. Another access node is cut off at 740 s, and the store's leader at 790.

| | 1. As written | 2. Twice the nodes | 3. Larger hubs |
|---|---|---|---|
| Program | 4d988bd9 | With the two cures below | The same |
| Access nodes | 28 pairs | 28 hubs of four | 7 hubs of eight |
| Machines; cores; core-hours | 171; 504; 160 | 235; 704; 172 | 171; 578; 232 with the spares |
| Viewers, mean from 480 s | 221,241 | At most 191,000 | 247,985 |
| Refusals | 363,491 | | 101,625 |
| Server streams, busiest minute | 74,176 | | 90,223 |
| Controls: median, p99, longest | 63 ms, 29 s, 271 s | | 66 ms, 589 ms, 56 s |
| Saves: median, p99, longest | 0.5 s, 15 s, 69 s | | 3.4 s, 66 s, 306 s |
| Stalls; frames in gaps | 23,010; 4.4 million | 179,500 by 520 s | 51,949; 5.6 million |
| Kept | `order`, `content`, `silence`, `pace`, `durability`, `budget`, `sharing` | Ended at 560 s, before any fault, with no verdict | `order`, `content`, `pace`, `durability`, `budget`, `sharing` |
| Broken | `isolation` 433,252, `resume` 2,532, `refusal` 1,704 | | `isolation` 603,272, `refusal` 1,329, `silence` 309, `resume` 113 |

The later runs changed the cluster and nothing of the audience's acts or the faults. The second set `cluster.access_nodes=112`, `cluster.hub_size=4` and each audience's `nodes`, so that every hub had the same viewers. The third set only `cluster.hub_size=8`.

### Run 1: a pair's main thread

We had guessed 0.12 cores for 1,000 viewers, and given each node up to four. That was the wrong measure: the main thread alone took 0.07 and 0.09 more for each 1,000, so no number of cores lets one survivor carry 12,000.
The nodes knew it. Pairs stopped at about 8,500 viewers, refused the rest as busy, and held the storm's controls. The thread's profile is flat: 28% is the kernel, and no function has over 5%.
It reads all the film from the servers, since `lay-out` gives thin nodes no receive workers, and relayed film passes the workers by anyway.

The power cut put about 8,500 viewers on a survivor that had lately lost up to 1.7 of its 4 cores to the host. It collapsed until its peer came back, and every gap of the run was in that hub.
The partition of a like node cost 7 stalls, and the server's power cut none.

Between 265 and 282 s we also killed and restarted three nodes, to try huge pages and a receive worker. Those kills are in the run's list of faults. The trial showed nothing, since all three came back with three times the packets of their peers. That was the first bug.

| Found | Evidence | Cure | Its test, before and after |
|---|---|---|---|
| A box that hears no multicast polls every 20 ms while it tries its home, and never stopped | Three minutes after a restart, 1,200 apps sent their node 56,000 requests a second. Its peer had 5,800. Two such hubs held about 5,000 viewers | The poll ends with the trial | 1,044 answers in 20 s, for the usual 108; now at most twice that usual |
| Only the beacon said that a node is busy, so apps never backed off | The survivor had 62,000 requests a second, and dropped up to 21,000 as stale. We could not tell how many were apps' | A `Status` says it too | 44 requests for a set-top box's 18, and a needless move; now at most twice as many, and no move |

Neither could show in friday-thin, whose boxes all hear multicast. Boxes of 3.0.0 get neither cure. The pairs were not run again, so we do not know whether the cures save that survivor.

### Run 2: the hosts

We guessed that twice the nodes would leave room for everything. But some machines had lost half their time from the first second, and three that played boxes fell 0.1 to 0.6 s behind.
Of 99,168 stalls by 460 s, 98,623 were on those three. Their starved boxes fled from node to node, and by then the cluster made 4,000 adoptions a second, each of them a start at a node and a server.
Links between nodes resent 150,000 frames a second, and servers took three times the processor time of run 1. From about 480 s viewers on every machine stalled.

So **a few per cent of boxes that are short of time can overload a cluster whose own machines are slow**. Real boxes do not share a processor, but a congested street starves as many. Nothing limits the flights that a cluster takes from them. That is not cured.

### Run 3: the hosts again, and the store

We rented 203 machines, timed a short loop on each, and gave back the slowest 31. Speeds ran from 1,325 to 3,897 turns, and those that we used made at least 2,386.
A node in a hub of eight keeps a seventh of a peer's load free, so the same 56 nodes had room.

| By | Viewers | Stalls | Frames in gaps |
|---|---|---|---|
| 555 s, before the storm | 249,235 | 76 | 4 |
| 600 s, after the storm and the access node's power cut | 249,772 | 836, of which 706 on one box machine | 51 |
| 840 s | 244,772 | 51,552, of which 45,186 on another | 5,576,182, all but 2,963 on that one |

Choosing machines did not last. The first of those two lost 2 of its 4 cores to its host from 540 s. The second lost 1.5 from about 650 s, before the server's fault, and never recovered: its tunnel dropped up to 27,000 packets a second.
The other 46 had some 3,200 stalls, so `isolation` would have been broken without them too. Servers and access nodes were also short of time by turns. The first newcomers who were told that the service was full came as two servers had lowered their capacity.

**The store's miss is the product's own.** Each member's etcd stayed at about two cores of six from 480 s on, as it had from 200,000 viewers on in run 1, where its disk was awaited a fifth of the time at most.
`store_bench` had 25,000 saves a second at a p99 of 260 ms, but on faster cores and without the viewers' reports. We take the limit to be etcd's one loop that applies writes, but have no profile of it.
One store is not enough for a million homes on such machines: see [splitting it](store-sharding.md).

## Does a pair at 6 Mbit/s carry 85% of what a bare link does?

A survivor takes the whole hub, so the measure is its link, filled by `iperf3` in both directions at once. `scenarios/pair-on-real-links.toml` offers 400 viewers who share little. Half rewind, and then a node loses its power.
The pool for controls grows with the root of the budget, so a small link cannot reach 85%. Planned:

| A link, in streams | 100 | 160 | 240 | 330 |
|---|---|---|---|---|
| Viewers | 83 | 136 | 208 | 289 |
| Share | 83% | 85% | 87% | 88% |

The tunnels allow no link much over 1,100 Mbit/s. That passes 179 streams when it is overfilled, and 175 with no loss. Each pair had 15 machines and the program of 4d988bd9, and the nine took 48 core-hours.

| Cap, in Mbit/s | Budget | Survivor's bare link | Viewers | Stalls; frames in gaps | Verdict |
|---|---|---|---|---|---|
| 1,100 both ways | 175 | 179 | 152 (85%) | 196; 1,088 | Broke `isolation` |
| The same* | 175 | 179 | 148 (83%) | 638; 37,686 | Broke `isolation` and `resume` |
| The same* | 175 | 166 | 154 (93%) | 524; 25,686 | The same |
| The same | 166 | 178 | 149 (84%) | 833; 41,516 | The same |
| 1,100 outward only* | 175 | 179 | 150 (84%) | 0; 0 | **Every promise kept.** Failover took 431 ms |
| The same | 175 | 164 | 149 (91%) | 3, in the storm; 0 | None |
| 1,100 both ways* | 140 | 179 | 119 (66%) | 0; 0 | None |
| 660 both ways | 100 | 104 | 83 (80%) | 0; 0 | None |
| 660 outward only | 100 | 107 | 83 (78%) | 0; 0 | None |

In the starred rows node 1 lost its power in place of node 0, since its tunnel was the slower. The last four have only their boxes' own checks, which found nothing else:
the power cut also killed the command that was waiting to pack the node's figures, and `merge` rightly refuses without them.

**The bottleneck is what the survivor takes in**, as [we had suspected](real-links.md). With 145 viewers the servers send it 133 streams, but nothing bounds the sum of what four servers send one node while its guests' leads are built.
At the cap that loses film and links' frames alike. In the 40 s after the cut the servers gave up live links 15 to 82 times, and sent 14 to 43 streams of repair, which kept the link or its tunnel full.
With no inward cap, on other machines whose tunnels were as busy, neither failover had a stall. In the one with figures no link fell, and repair took one stream. The broken runs' means are also too high: they had 137 to 147 viewers before the cut, and let more in after it.

A ledger of the node's feeds, which we had meant to build, would not have helped, since the feeds fitted. The node must deal its link's spare out to its servers, and each must pace its starts, leads and repair to that node by its share.
That changes the link protocol and every lane, and is not built. Until then the manual asks for a wider link from the core.

## The rehearsal

`tests/many_machines.py` ran million-thin's nodes and titles in 124 namespaces, with a thirtieth of its viewers and a tenth of its time. On 16 cores it was healthy 9 s after a cold start, and kept every promise through the storm,
the four faults and a relay's death, with no gap or stall. On 8 cores, with 72 servers, it collapsed at 3,200 viewers with every core busy. That failure was the more useful run.

| Found | How | Cure |
|---|---|---|
| One refused newcomer made `merge` call that host's digest damaged, and give no report at all. Such a viewer never had a node | The collapse | A suspicion may name no node |
| A digest left out stays, standstills and titles' rates. So a merged run could not tell how full a hub was, and excused needless waits and refusals | Reading. The test that compares a digest with its history had no such wait | A digest is made from the structures themselves, by Boost.PFR, with no list of members to fall behind |
| Starting 200 processes and collecting their files was left to the reader | | `scripts/machine`, which the rehearsal now uses too |

## What the real runs corrected

| We expected | It was |
|---|---|
| Under 1 MB of results a machine | 0.5 MB for boxes, 1 MB for a server, and 8 MB for a box machine that had collapsed |
| Nothing of a full `merge` | It takes a minute of one core, on 0.9 GB of files |
| 16 relays of 2 cores to be ample | Their hosts counted them 100% busy at 220,000 viewers, though the relay itself took 0.3 of a core |
| A slow cold start | `kvod status` passed within 10 s of the last machine's start, and takes 0.3 s for 123 nodes. The titles were generated, and not in the store |
