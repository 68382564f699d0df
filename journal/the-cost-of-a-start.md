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

## What is left

Clusters of 12 to 40 streams a node that are run full can still be late after a failure. They have admitted viewers who
share streams, the failure destroys the sharing, and there is not a stream for everyone while it is rebuilt. We kept those
scenarios in the swarm, where they fail it, since they are the ones that reach empty pools and long queues. One seed, 929, stalls a
viewer for a tenth of a second with no server or access node down, on servers of 12 streams whose viewers press a button every 4 s.
