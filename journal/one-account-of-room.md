# One account of room, for a hub, its service groups and the servers

## The problem

A model tested real processes: a full cluster, half of whose boxes lose power for 20 s while newcomers keep asking. The manual said that their room is kept for 3 minutes.

| Case | What happened | Why |
|---|---|---|
| The servers are full | One server's failure then left 34 of 280 dark | A silent box kept room in the hub and the group, and none on the servers |
| One node of a pair goes dark with its boxes | 13 or 14 of 24 came back to no picture | A silent peer counted as empty in the hub, and was erased in a group |
| A node with no peer | 14 of 24 did | It kept the room for 3.5 s |

These are one fault. "Who may come back" was decided in three places, by three rules, and there were two tables of peers with a rule for silence each.

## The design

`RoomAccount` is a node's one account. A viewer has a seat in it from its first grant, and may come back in two ways.

- **Its own session ends** with no goodbye. It has one `Absence`, which holds its room in all three pools. The node claims the servers' part from the title's holders.
- **Its node is lost.** `PeerTable` has a page for the hub and one for each group, all of one class, with one rule. A peer that is silent or has restarted counts as empty, and its viewers are *missing* until as many have arrived elsewhere.
  The nodes that are left claim their streams from the servers. If a whole hub is lost nobody is left, so each server keeps what that hub took of it.

All of this is kept from newcomers only. Controls may use it, as before, or the room for a failure would be kept twice.

Every loss is one record: whose viewers, how many, and since when. Arrivals make up for the oldest first, so several nodes that fail together need no case of their own.
A server knows which nodes answer for each other by the hub that each names.

### How to know who has come back

| Option | Verdict |
|---|---|
| A dead peer's last load, less the guests that are here now | Not built. A guest that finishes its film turns into a missing viewer, and one that returns to its restarted home is no guest |
| Reservations, less arrivals' reservations | Not built. A crowd reserves one stream at each peer, so the sums differ from node to node, and a remainder would be kept for 3 minutes |
| Tell the peers of every arrival by its screen | Not built. It is exact, but one lost message costs 3 minutes, and a failover would send thousands when time is shortest |
| **Each report counts its viewers at their titles' rates, and all its arrivals since it started** | Built. A viewer counts the same anywhere, a lost report is made good by the next, and there is no new message. A report grows by about 25 bytes |

### Explicit shares of a group were not built

A review proposed that each node hold a share of a group, which only its holder can give away, in place of claims and tickets. On paper:

- A silent holder gives nothing away, just when its viewers need its share at its peers. So the rule for silence would be needed as well.
- A gift goes through a server and can be lost or repeated, so it needs numbers and acknowledgements.
- A group of 10 streams on eight nodes has about one for each, so nearly every request would first wait for a gift. A claim is the same wait.

So claims and tickets remain. They order requests for the last room, and no longer keep any record of peers.

### Admission is a function

`judge_admission` takes a `Want` and the evidence, and returns a reason, a standing, and whether witnesses must be asked before a refusal is final. A test tries all 6,912 combinations.
"Busy" was known by its text, and is now a reason. That also let a server say that it lacks processor time, so its newcomers hear "busy" and no longer "full".

## Results

In virtual time (`RoomIn.*`), each pool holds about 16 viewers, and half or all of them go dark. These are the newcomers who got in meanwhile.

| Who goes dark | Hub, before | Group, before | Servers, before | Now, in each |
|---|---|---|---|---|
| One node's boxes, in a pair | 2 at most | 2 at most | 8 | 2 at most |
| A lone node's boxes | 15 | 16 | 14 | The same |
| Boxes and their node | 9 | 8 | 8 | The same |
| The same, and the node is back first | 7 | 8 | 8 | The same |
| Guests, while their home is down | 9 | 8 | 8 | The same |
| A whole hub | | | 14 | The same |

The two are a pool for controls, which a dead node does not keep.

The three cases above were run twice each on real processes, on two cores. No rebooted box waited 5 s, and the server's failure left none of about 200 dark.
The second and third let in 2 newcomers and 1. The first let in 19 for 94 dark boxes. I took that for their leases for repair, and had the servers keep those too, but it then let in 17. That was not traced.
Planned, friday-thin has 69,994 viewers and refuses none. Of 120 fresh evenings of the swarm, from seed 7100001, the old program failed one and the new one none, which is no difference.

Friday's ramp (`bench/friday build/kvod ramp`) was **run** three times each, in turn, on 32 cores: 704a9876 against 4398b34c, which has this account and the other fixes of that day.

| | 704a9876 | 4398b34c |
|---|---|---|
| Viewers | 60,537, 60,540, 60,538 | 60,538, 60,542, 60,539 |
| Refusals and gap frames | 0 | 0 |
| Stalls | 0, 0, 1 | 0, 0, 0 |
| Cores in the last 10 s | 19.5, 18.4, 18.0 | 17.5, 18.3, 19.0 |

Every promise held. The first old run had a disturbed host. Over the whole run the new code took 2.4% more processor time at the median, so a cost of 1 to 4% is not ruled out.

The whole friday-thin was **run** once, on b82c9483 and the new seed 7211. It kept every promise and met its targets: 69,993 viewers on 21,370 server streams, with 2 refusals and no stall or gap.
At p99, controls took 132 ms and failover 473 ms. The machine used 11.9 cores on average, ramp included. No old program ran beside it.

## What failed, and wrong guesses

- A restarted node let newcomers into a group, since its peers learned of the restart only from a report on that group, and it had nothing to report. The table now tells every page.
- The claim on the servers first went with the next periodic word, up to 0.5 s after the streams had been freed. It now goes within 20 ms.
- Then every reboot cost a message to each server. A node now says nothing while its claim is small beside the server's free room, or while the server admits nobody for want of time.
- A server first forgot a lost node as soon as it heard a peer. The nodes of a hub that fails whole are given up a moment apart, so that would have kept only the last one's room.
- The tests showed one more old fault: a node that heard no opening never ended its absences, and its peer refused newcomers for as long. They now end on time, and the first newcomers after that yield for 3.5 s, as after a restart.
- I expected runs with no absence to replay as before. They do not: 25 more bytes on a small simulated link move a message by 20 µs, and that turns seeds that are near a limit.

## Found afterwards

Another model ran a full pair, turned off half of one node's boxes, and restarted that node 8 s later. Newcomers took all their room: 14 for 14 dark boxes in a hub, and 17 for 16 on full servers.

| Cause | Cure | Let in |
|---|---|---|
| A loss leaves out the absent who are guests elsewhere. Guests were counted when the loss was noted, by which time the node's other boxes had arrived | Count them at the node's last report | 2 in the hub. On the servers 8 in one run, and 3 for 4 in virtual time |
| A server dropped a node's claim with its link, and the peers take that over 1.5 s later | The claim stands for 3 s | On the servers 2 in one run, and at most 2 in virtual time |

Full servers let a few in with no node lost: 5 for 17. A claim is split evenly among a title's holders, and the freed streams were not, so one server had 3 too few to keep and the others had them to spare.
That is likely the untraced 17 above. They came out of the pool for controls, and a server's failure afterwards left nobody dark.

With no box dark, as many fitted after a quick restart, two in a row, a pause, and a cut from one server or all.

## Tests that changed

`hard/boxes-vanish.toml` demanded that a lone node give the places of 120 vanished boxes away within 35 s, which is the third case's cause. It now runs 180 s longer, and demands the same 130 viewers at its end.

These cases of `test_open_scenarios.py` turned, and were left as they are. Each shows a bug that was open already.

| Case | Before | After |
|---|---|---|
| wiped-lone-server | 5 seeds of 40 fail | 5 fail, of which 4 are others |
| Evening 940193 | Passes, though 6 of 12 other seeds of it fail | Fails, as do 5 of the 12. A box starts on the narrow node, and stalls |
| box-starts-on-a-narrow-node | 5 of 32 at most | 8 |
| liars-fill-small-servers | 24 of 32 at most | 26 |

## Cost

- A box that is switched off at the wall keeps a newcomer out of a full lone node, or full servers, for 3 minutes. It did so in a hub already.
- A node that alone is cut from one server has its streams kept there for 3 minutes, if it has no peer.

## Left

- A lone node, or a whole hub, that restarts forgets its dark boxes, and the servers then stop keeping their room too. The servers could hand its last report back.
- A guest that reboots while its home is up keeps no room meanwhile. Its host cannot tell that from a homecoming whose goodbye was lost.
- A box that comes back at a peer, while its own node is up, is taken off that node's absences only by the sums. So guests who came for other reasons can hide a dark box.
- Any arrival makes up for a missing viewer. When the peer's own boxes moved twice after a loss, 15 newcomers took the room of 14 dark boxes.
- A node that is cut from its boxes counts them for 4 s. If it fails meanwhile they have arrived already, and their room is kept twice: 20 viewers then fitted in a pair that takes 38. Before this account, 38 did.
  Both need arrivals to be told by screen, or at least by the node that they left.

## Two wrong answers that stay

**A box that reboots before its first save is a newcomer if its node and servers have failed.** A reboot erases all that the box knows, so only a witness can tell it from a newcomer.
[Its node and every holder of its title](witnessing-an-admission.md) know before the box does, and the store knows about 0.1 s later. The refusal therefore needs the node and all those holders to lose their memory: two machines at least, where one is promised.
Nobody is then left who could tell the cases apart. The only cures are to admit every unknown box, which is no admission, or to make each start wait for the store, which was decided against.

**Plain players that have left keep their room for 3 minutes.** A plain HLS or DASH player that is paused with a full buffer sends nothing, and a connection proves nothing behind a proxy. One that has left sends nothing either.
The two histories are the same at the gateway, so any rule gives both the same answer. Freeing the room breaks the promise to the one who has paused, who is admitted. Keeping it delays a newcomer, who has no promise yet. [Three rules were weighed](bug-a-suspended-viewing-lost-its-room.md). A page that loads `report.js` says goodbye, and frees its room at once.
