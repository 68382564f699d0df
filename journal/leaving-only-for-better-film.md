# Leaving a node only for better film

## The problem

A box judged nodes by their talk. One that answered but carried little film kept its boxes, or got them back: on separate machines, 18 boxes
behind a narrow link moved 114 times in a minute. And a box could not tell a bad node from its own bad line, so it fled once and then had to
stay for 8 s, whatever happened next.

In `simulate`, with the earlier policy and sender, grey-failures (690 viewers, seven faults) gave:

| Box | Stalls | Frames in gaps | Moves |
|---|---|---|---|
| The earlier rules | 1,173 | 18,830 | 3,198 |
| First version of the rule below | 177 | 264 | 1,515 |

## The rule

A node that is willing to serve the box is left only for one whose film has arrived, and is the better. That one comparison covers a narrow
link, lost large packets, heavy loss, the box's own line and a slow server, with no need to tell them apart. It is cheap to be slow about it,
because blocks are named by content: the candidate feeds the box while the box makes up its mind.

Loss is read from the packets' numbers, since a block is sent in order. We considered the beacon's loss instead. Twenty small packets a
second take seconds to show 30%, and say nothing of a path that drops only large ones.

## What we got wrong on the way

All figures are simulated. The one-fault runs are grey-failures cut to 65 s, on the leased sender.

| First try | What showed it wrong | Now |
|---|---|---|
| Move as soon as the candidate has sent a clean block | After each outage of the box's own line, the candidate's burst beat its own node's stream: 2 and 3 moves in 4 outages | Its own node has 0.6 s to resume, unless it is plainly lossier |
| Any 0.8 of a block's worth is proof | A node that passed one packet in 200 ms passed too, with no gaps in the numbers to show loss | Over half of one block must come at the first try |
| Wait up to 2 s for the candidate's grant | When the only server restarted, every box queued at two nodes, and it came back to twice the demand. Swarm seeds 154 and 316 broke: 5 of 1,500 failed, against 4 before | A starving box waits 0.4 s. 3 of 1,500 failed |
| Every needed block that comes puts off the flight | On a narrow link one block of a group stayed broken while later ones came, so boxes fled 0.14 s before the stall: 14 stalls | Only the first block that is lacking counts: 0 stalls |
| A node that brings a block in the 0.6 s has recovered | A flapping one often does: 4 stalls, up to 1.0 s | Not if its beacon has broken off twice in 2 s: 1 stall, of a newcomer |
| A box that loses its node's multicast just takes unicast | It works, but the node fills, and controls there waited 24 s | It tries a peer, which may refuse. The longest control took 0.14 s, for 322 moves |

## The circuit breaker

At first it paused the picture when it tripped. The checker objected, rightly: the promise is that a box pauses itself only after 10 s of gap. So
it only tells the node to stop, and the viewer gets what any outage gives. With 75% loss it still let 1.2 streams through. We changed two things together: a trial fails
while film is lacking at all, even if a picture starts, and it sets off no flight. Under half a stream now goes through.

## Not solved

A box that hears no multicast has no beacon to show it that home flaps, and one good block takes it back. In the flapping run about ten such
returns were made. Each doubles its next wait twice.
