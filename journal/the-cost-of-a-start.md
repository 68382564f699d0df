# A start costs more than its reservation

## The problem

The first swarm failed 51 of 1,000 seeds, mostly on `isolation`, and four of them had no fault at all. In about 40 a server or
access node was sending at 97% or more of its budget, though it had not reserved that much: in seed 596 a server of 12 streams
had reserved 8.

A reservation pays for normal speed. A new stream also owes its rider 2 s of lead, and nothing limited how many began each second.
The sender lets such a burst wait, but what has waited long enough ranks as normal play. So viewers who pressed buttons
took the budget from viewers who did not. Planning in flows never shows this, as it has no queue.

## The options

| Option | Seeds that failed |
|---|---|
| Nothing | 57 of 1,000 (on the code of that moment) |
| Book each lead as a debt that unreserved capacity repays; a start waits while more is owed than 0.5 s repays | 36 of 1,000, and no fault-free stall at a full node |
| Later, on top of that: keep 1.25 √streams unreserved on small nodes, in place of about √streams / 2 | 34 of 3,000, against 27 without. Not kept |

The second was our guess for the failures that were left. It traded stalls for rebooted viewers who waited longer for a stream.

The debt gates controls and newcomers, and not failover. It first gated the play that ends a scan too, and a rewind then sat on
the film's first frame for up to 8 s; that play already holds a reservation, so it is let through.

## Room to scatter

That left about 1 seed in 100 late, nearly all on clusters of 12 to 40 streams a node. They had admitted viewers who shared
streams; a failure destroyed the sharing, and there was not a stream for everyone while it was rebuilt. Our first test
tolerated a few such seeds. It no longer does: admission now counts viewers who hold no stream of their own, up to a fixed number, which
decides everything on a small node and next to nothing on a large one.

| Admission | Seeds that failed | Viewers in `overload` |
|---|---|---|
| Streams only | 20 of 2,000 | 1,124, on code 50 minutes older |
| Room for 12 a server and 40 a node, at most 40% of the limit | 11 of 2,000; 17 of 3,000 | 1,033 |
| Room for 30 over all servers, at most 65%; 40 a node, with no cap | 13 of 3,000 | 1,089 |
| ... and rebooted boxes no longer counted as guests | 7 of 3,000 |  |
| ... and 16 s of the synch buffer kept from newcomers. Not kept | 6 of 3,000, with the same two seeds still short of buffer | 1,090 |

The last was a plain bug, which showed only because seed 59 did not move at all under the new rule. The price of the rule is that
a small cluster turns people away sooner: half the seeds now see a refusal, where a third did, and an access node of 30 streams
with a peer admits about a dozen viewers even if all share one stream.

At commit 2a82d61, 9,974 of 10,000 seeds pass, against 9,908 before the rule, and none gives a wrong answer. Seed 393 has no fault: with
1.2 s of synch buffer a viewer and 4% loss, blocks are evicted before their repairs are asked for, and one was not fetched again for 3 s.

We kept the tight scenarios in the swarm, where a few still fail it, since they are the ones that reach empty pools and long queues.
