# A budget for each service group

## The problem

Eight boxes played behind a shared 60 Mbit/s. Eight more were admitted, and the first eight all stalled. A node knew only its own link.

Admission alone cannot cure that. A node sends each block at the speed of a box's line, and catches up from its own spare, which may be a hundred times the street's.

## The account

A group is one more page of [the hub's account](one-account-for-a-hub.md), with the same reservations, ration and room to scatter, and one test: the nodes' shares fit.
Shares travel in a message of their own, since a hub's hundred groups do not fit one datagram.

| Question | Options | Choice, and why |
|---|---|---|
| What a share counts | Reservations; a calendar of leases for each group; the greater of reservations and streams ridden | The last. Reservations miss a viewer who follows another street's stream, and so costs its own street two. A calendar is 256 KB a group, and gains only where rides follow each other |
| Repair in a reservation | 13.5%, as in the hub; what is leased | What is leased, since a box takes its line's record along. `busy-street` holds 93 viewers, where 13.5% would allow 83 |
| A merge that does not fit | Refuse the title's regrouping; one stream for that viewer | One stream. Otherwise a full street would stop the merges of all others |
| A failure's viewers | Room kept; no room | None. Each is taken off its home's last report as it lands |

## The last room, and starts

A hub lets each node take one last request. That is nothing in 4,000 streams, but eight nodes would overfill a group of ten. So a node claims the last room 100 ms before it takes it.
Simulated: 60 boxes of a group of 10 streams open in the same instant, on eight nodes.

| The spare and starts | Busiest second, in streams |
|---|---|
| Divided among the nodes that have reported viewers | 28.1: each thought that it was alone |
| Divided among all the nodes, by their last reports | 13.0: each still began one start at its least rate |
| **And a start that is more than the node's part takes a ticket** | Under 10 |

## Sending

| Option | Verdict |
|---|---|
| A shaper for each group on each lane | Not built. A lane's fair part depends on who shares with whom, so it would hold up leased film |
| **Leases only, and a small shared spare for boxes that are behind** | Built. It needs one clock for each group on a lane |

Trains still meet at random in the group's queue. Those of 43 packets would overflow a small group's 256 KB about once in 14 (N\*D/D/1, 30 streams), and those of 8 would cost a node five times the trains.
So a train is a sixteenth of the queue: 11 packets in a small group, 33 at 100 streams of 6 Mbit/s, and the usual 43 from 127 on.

## A street is not the node's link

The echo panel gives each service group one turn, as it does each address, and boxes of one group alone are no quorum. Guessing streets from addresses was not built: a /24 is no street where addresses are pooled.
A shared link that the cluster file leaves out is still mistaken for the node's.

## Left

- A box that flees from a live node is taken as a failure's viewer, so for about a second two nodes send to it. In the second row above, three such flights took a group of 10 to 11.5.
- Viewers who have merged, but are not within a second of each other, each reserve a stream, as in a hub. One simulated street of 30 refused newcomers while it carried 20.
- Large titles have no trunk reservation in a group, and requests are in order of age only at each node.
- A crowd that opens at once is admitted only as fast as the group's spare builds leads.
- No swarm draws service groups or slow lines, and their cost in processor time was not measured.
