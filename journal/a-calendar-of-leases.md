# A calendar of leases

## The problem

The first release counted whole streams, and took repair, scans and each start's lead from a margin. Nothing said how much of the
margin was already promised. So a storm, a lossy street or a failover could each be admitted, and together stall viewers who had done
nothing. Its cures were special cases: lending streams, waiting while the node was behind, counting a crowd as if it had scattered.

## The choice

| Option | Why not, or why |
|---|---|
| A count of what runs now | A patch that ends in 10 s and a stream that begins in 20 s count as two, or the second as none |
| A count of all that is subscribed | Safe, but a merged viewer's later pieces are counted from the start |
| A calendar, whose peak must stay under a ceiling | Chosen. Phases are constant, so the future is known until somebody acts |

The first two were not built again; the first release was a blend of them. The calendar is a segment tree over a ring of 250 ms slots, so a
booking and the peak each take logarithmic time. A lease is an object whose destructor gives it back, so no path can leak one. A change is booked
beside what stands, checked, and dropped if it does not fit. One that does not raise the peak always fits, which is what lets a viewer who
is alone on a stream jump on a full node, with no rule for that case.

## What we learned

- **A start must be held while it is asked for.** With 150 controls waiting, each saw a free start, ordered its feed, lost the start to
  another and gave the feed up. Servers saw 206 starts a second while the plant granted 15.
- **The mean loss is the wrong lease for repair.** Half of all lines need more than their mean. A line begins with enough for 10% loss, and
  the bound shrinks as clean packets are counted.
- **Room for a failure is a contract, not a share.** A node that keeps 1/*n* free has not made room for its peers' viewers if they share
  streams that will come apart. Each node bounds its own *exposure*, what its viewers would take elsewhere, and peers keep room for that bound.
- **The room vanished after one failure.** A node that came back looked empty and admitted newcomers, while its own viewers still filled its
  peers. Servers now tell each node what its viewers take elsewhere, and a restarted node holds newcomers back until it has heard.
- **A wish that lacks lasting room must not block the queue.** In strict order, a play out of a scan waited behind a jump storm with a frozen
  picture, though it added nothing.

## How much headroom

We began with 1%, since every use now has a lease. But what is missed in a failure is made up from what is left, and on a server of 20 streams
that was half a stream. Simulated, 640 seeds with overlapping failures; nobody had looked at the second 320.

| A server's headroom, in √budget | Seeds 1 to 320 that fail | Seeds 321 to 640 | small-servers, viewers |
|---|---|---|---|
| None but 1% | 6 | 7 | 296 |
| 0.5 | 6 | 7 | 289 |
| 0.7 | 3 | 4 | 284 |
| 1, which is kept | 2 | 4 | 277 |

## Room for a crowd to scatter

We dropped the first release's rule that a crowd counts as if it had scattered, since it is not a lease. The audit's narrow plant brought it back:
20 of a crowd of 33 jumped, and the last waited 27 s beside neighbors who never left. Room for half of a crowd was not enough. It is again all of it, up to 40.
