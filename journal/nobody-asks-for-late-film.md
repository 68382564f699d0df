# Nobody asks for film that is only late

## The problem

After [the first cures](a-late-node-does-less.md), a stop of every process for 1 s still brought 70,000 viewers down in three runs of three.
Our guess was that the last node to catch up stood aside, and sent its boxes to peers that had only just caught up. **That was wrong.**
No node stood aside in a collapse at 63,000 viewers. With standing aside switched off, the next run collapsed before its stop had come.

A run kept no counters, so nodes now record their events each second, and `bench/timeline` prints them. It showed the loops at once. Run, on 32 cores, with 63,000 viewers:

| Each second | Before the stop | 1 s after | 5 s after | 19 s after |
|---|---|---|---|---|
| Boxes' asks | 6,100 | 76,000 | 59,000 | 79,000 |
| Holes in them that the node ignored, since it had the block queued | few | 111,000 | 89,000 | 122,000 |
| Blocks that nodes set out to fetch from the servers | few | 40,000 | 6,800 | few |
| Viewers who waited for a new start | 0 | 470 | 18,500 | 24,000 |
| Datagrams that the access nodes sent | 386,000 | 190,000 | 219,000 | 303,000 |

A box asked for any block that was due within 1.2 s. Once every lead is shorter than that, every block is asked for, and the asks take the time in which the leads would be won back.
Boxes in a gap then asked to start afresh, which threw away the film that was queued for them.

## The rule

**A late sender is asked only for what it has passed over.** A later block is evidence of a loss, and a clock is not.

| Where | Cure |
|---|---|
| A box, whose node says that it is late | It asks for a block with no later one behind it only after 1.5 s with no film. It keeps the slower keep-alive. One that has just jumped asks as before, since it has no lead: patience cost such a box a stall in a simulated storm |
| A late node | The same towards its servers, after 2 s |
| A late node, asked for a new start by a box that has stalled | It only corrects the picture's place, and the ride goes on. Boxes of 3.0.0 gain by this too |
| A late node, told that a box has fallen behind | It puts off the regrouping, if the box can hold its streams' film |
| A late node, told to leave a group | It reads the group's film first. It reads links ahead of film, so it had been closing sockets with blocks in them |
| A late node's socket for unicast film | It is read in every turn, and not once in each round of thousands of groups |

## A stop of 5 s

Nodes used to start afresh after a pause of 2 s. That cannot work at full size: the sharing that took the whole ramp to build is lost, and 70,000 viewers do not fit on 36,000 server streams without it.
So a pause of up to 10 s now costs nothing that the peers have not given up. The film that fell due is sent late, and the boxes keep it as a longer lead.

- The node sends nothing until its peers' fresh frames say whether they have given it up. A frame that waited out the pause proves nothing in its favour.
  Nor are its messages read. A grant that was 3 s old made a node keep room for a newcomer who had gone, and refuse that viewer's next try.
- It takes half of the peers. With one, a single link that was reset as stuck made a server start afresh, that made every access node do so, and they made every server: 17,000 adoptions a second.
- We thought of taking the pause out of each process's clock. The processes would measure it differently, so every link would have to tell its phases again, and dates come from the same clock. It was not built.

## Run

One run each. On 8 cores of a busy machine there were 4 access nodes, 10 servers and 1,500 titles, and the limit on newcomers was switched off.

| Stop | Cores, viewers | Cures | Gap frames in 15 s | In the next 10 s |
|---|---|---|---|---|
| 1 s | 8; 13,400 | None | 1,903,906 | 278,189 |
| 1 s | 8; 13,100 | The first three | 1 | 0 |
| 5 s | 8; 15,300 | Those, and sessions kept | 120,952 | 584 |
| 5 s | 8; 12,800 | And a group's film read first | 20,018 | 0 |
| 1 s | 32; 63,300 | None | 5,933,357 | 2,578,869 |
| 1 s | 32; 68,900 | All those, with the host taking about a core away | 8,792,463 | 4,371,427 |
| 1 s | 32; 70,000 | And regrouping put off, and film sent by a thread of its own | 1,423 | 0 |
| 5 s | 32; 70,000 | The same | 652,556 | 11,321 |
| 1 s | 32; 70,000 | e156cab1: also the unicast socket, and cheaper boxes and saves | 568 | 0 |
| 5 s | 32; 70,000 | The same | 152,774 | 0 |

After the first full-size stop of 5 s the nodes fetched 11,000 lost blocks a second, as many as a late node may. The cure for the unicast socket came afterwards, from reading the loop, and has not been measured by itself.

The first three cures were not run apart, nor were the last two. The small rig passed where the full size failed, so it proves little.
In that failure the asks were gone, at 11,000 a second, but the nodes sent only half of their film, and evicted 11,600 pinned blocks a second.
Our reading is that a node may send only about 8 ms of its budget in one turn, so turns that regrouping has made long cap its film, and what it takes in then overfills its buffer.
