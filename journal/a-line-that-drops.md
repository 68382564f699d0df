# A box's line drops what it cannot carry

## The problem

A box's line carries at most 8 streams over any 100 ms. We first read that as a promise that senders make: the
simulated viewer metered what arrived, and a peak over 8 broke `budget` (commit 859554e).

That failed 107 of 200 swarm seeds, and real runs too, for several reasons:

| Cause | Whose |
|---|---|
| Two blocks of one multicast stream within 100 ms, 9.6 to 10.7 streams, on 268 boxes of `overload` | The access node's. It was fixed |
| A busy box host reads its sockets late, so packets seem to come together | The meter's. It now takes the kernel's time of arrival |
| Two nodes feed a box that is moving; a rebooted box still gets its old session's film | No one sender's |
| Jitter and duplication bunch packets after they have left | The network's |

So the meter found a real bug, but no sender could ever have satisfied it.

## The options

1. Keep the check, and excuse moves, reboots and jitter. Each excuse is a place for a real overrun to hide.
2. Raise the limit. That changes the line.
3. Make the line behave as a real one does, and drop the excess.

We took the third (commit cb123d5). It is as hard on the viewer as the check was: an overrun is now real loss,
which must be repaired in time or becomes a stall that `isolation` catches. Nothing can be gained by
sending too fast. The drops are counted as `line_overruns`, in the report and its summary.

What we gave up is that an overrun which repair hides no longer fails a run. It must be read off the counter.

| Simulated, at that commit | `line_overruns` | Stalls | Gap frames |
|---|---|---|---|
| `friday-small` | 196 | 0 | 0 |
| `failures` | 3,096 | 0 | 0 |
| `overload` | 63 | 4 | 0 |

The counter soon showed a limit of the design: a block is sent whole, so
at 15 frames a second or fewer a generated block of 12 frames fills the line by itself.

## A second opinion

A model that had not written this judged the model right and the test too weak. The limit describes a line, and a real line drops
the excess. But nothing read the counter, so the one real bug above could have come back and failed no test. And "no sender could
ever have satisfied it" went too far: one node, with no reboots and no jitter, overran no line in eight simulations of 120 restless
viewers, with loss and without.

So `Simulate.ALoneNodeNeverOverrunsALine` demands zero wherever the sender has no excuse. With the cure for that bug taken out, it
fails on 18 packets. Overruns during moves and reboots are still only counted.
