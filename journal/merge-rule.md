# The merge rule

## The problem

Friday night must take at most 23,800 server streams. Grouping one instant's viewers perfectly, with box memory, takes
19,500, but that ignores what it costs to get into a group. All figures here are planned, at 6 Mbit/s.

To tune in seconds and not minutes we used a *tenth*: 7,000 viewers, 600 titles and a tenth of the buffer. We also used
single popularity classes at a fixed price, scored as streams plus memory over that price.

## How the rule got here

| Commit | Rule | Tenth | Friday |
|---|---|---|---|
| `b5854cf` | A stream's leader merges into the nearest source within reach. Followers move to any nearer stream | 2,840 | |
| `a516e98` | Followers merge with their leader; servers announce what will be left of a stream | 2,840 | 25,820 (first hour) |
| `5c2a07a` | Only leaders merge, and nobody moves to a nearer stream while within reach | 2,710 | 24,850 (first hour) |
| `6f1c271` | The most watched films are passed from viewer to viewer at each node, and so held whole | 2,650 | 24,430 |
| `185bc3a` | Any subscriber merges, if that pays for all of the stream's subscribers | 2,640 | 23,150 |

The last step on Friday includes about 1% from boxes keeping their film through a rewind, and a higher threshold for holding
a film whole. Without those two, it was 2.1% in the first hour.

## The race, on the final code

Mean streams in the second hour. The three differ only in who may merge.

| Audience, and buffer | Leaders only | Anyone within reach | Anyone, if it pays for all |
|---|---|---|---|
| Tenth, a quarter of the buffer | 3,184 | 3,196 | **3,124** |
| Tenth | 2,716 | 2,663 | **2,644** |
| Tenth, twice the buffer | 2,355 | 2,294 | **2,230** |
| Tenth, 20 controls an hour | 2,803 | 2,845 | **2,693** |
| Tenth, flatter popularity and 2 controls an hour | **3,300** | 3,301 | 3,366 |
| friday-small | 695 | 693 | **688** |

The third is kept. It loses 2% on the calm audience. Our guess is that it refuses half-moves that would pay when nobody
disturbs them.

## Two rivals that were only modelled

Commit `d7e3a0a` has a model of one title in which each block is multicast at its first deadline, and every box or node
that wants it catches it. The nodes choose by a local rule, or by dynamic programming over the region. `55e189e` removes it.
The score is streams for each viewer, plus memory at 550 s a stream.

| Viewers of the title | Block by block, local | Block by block, regional | The product |
|---|---|---|---|
| 40 | 0.506 | 0.493 | 0.536 |
| 120 | 0.340 | 0.329 | 0.362 |
| 400 | 0.187 | 0.179 | 0.215 |

About 0.012 of each gap is scans, lead and repair, which the model leaves out. With no controls the product equals the
local model. The rest appears with jumps and scans: the model regroups for every block, so each patch also serves as
somebody's service stream. It is worth perhaps 5% on Friday. We did not build it, because a stream that exists for one
block cannot be reserved, and isolation rests on reservations.

So the goal of 21,000 is out of reach of this design. By the model, it is barely within reach of that one.
[Several claims for each viewer](where-the-streams-go.md) later won part of the gap.

## Wrong guesses

- *Following a nearer stream must save memory.* It saved less than it cost, and for a viewer in mid-merge the nearest stream
  was its own, so the rule undid merges. It now applies only beyond reach.
- *Followers should leave with their leader.* Right, but `a516e98` did it with new announcements and gained nothing, since
  it still had the fault above. Simply letting followers merge did better.
- *Patches are free sources.* Announcing all of them gained nothing in any class. A viewer has one claim, and spends it badly.
- *The constants matter.* Halving or doubling the reach's factor, the hysteresis or a pause's reach moved the total by about
  1% at most, since the price adjusts.
- *Holding a film whole is waste when boxes have memory.* It saves only 1% of the server streams, but 3,200 plant streams,
  and it halves a node's messages. Without it Friday does not fit the access nodes.

## The distances

As of 5.0.0. *W* is the seconds of buffer that a node would spend to save a server stream.

| Quantity | Rule | Why |
|---|---|---|
| Cost of following a source | Its distance ahead, less what the box can hold | That is the film which the node must keep |
| What a large box counts for | At most √(2*L* · 1,200 s/*N*), and 45 s for a patch | Streams further apart cost more in patches, and a box is on three at most |
| Reach | min(*W*, √(2*LW*/*N*)), for a film of length *L* with *N* viewers | Streams *r* apart cost *L*/*r* streams and *Nr*/2 seconds |
| A follower | Takes sources up to min(1.1 *W*, twice the reach) ahead | The planner has weighed the cost |
| A leader, or a viewer with no advice | Takes patches of other streams up to 0.4 of the reach ahead | More would spend memory that groups use better |
| Split again | At 1.2 times those distances | Undoing a merge wastes what it has gathered |
| A paused viewer | Keeps what passes within 0.65 of a follower's distance, less 0.6 of the pause so far | Resuming is then no split at all |
| Places where viewers land | Kept once several have landed there within 20 minutes | Openings and chapters then need no patch |
| A title with over 1.5 *kL*/*W* viewers at a node, for *k* nodes | All that passes is retained, if it is under an eighth of the buffer | That is cheaper than sharing it |
| A crowd that could fill half a server if it scattered | The film is held whole, in up to a third of the buffer | Its storms then need no server |
| Sending early | While the buffer is dear and the plant has room, boxes are filled ahead | A box's memory is free |
| On the plant | A viewer rides the streams within its box's room, in at most eight pieces | Each piece is a hole in its own stream, for those behind |
| Prefetch | A box that rides alone takes a boxful at a time from a stream up to 2.2 boxfuls ahead | Its own stream then rests about half the time |
