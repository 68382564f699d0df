# Leads that were never built

## The problem

After [two rounds of cures](late-on-a-full-cluster.md) about 2 seeds in 1,000 were still late, some with no fault at all, and
each change only reshuffled them. We traced every send, eviction, grant and arrival of a dozen failures. Most victims had
one thing in common: they had started a few seconds before, and still had under a second of film in hand.

Failures are too rare to tune on. So a scratch build counted the blocks that reach a box with little time to spare, and drew
a harder swarm: budgets down to one stream a viewer, a storm in nine seeds of ten, and one fault.

## What was wrong

| Seen in | Cause | What holds now |
|---|---|---|
| 1032, 2103 | A burst used up its ride's own turn, and was counted again as running play. Once more streams lacked a lead than were spare, none ever got one. The server of 1032 sent 7 streams of its 12 | A ride has normal speed from wherever it has got to. Bursts are on top |
| `turmoil` | A box with 0.2 s in hand waited as long as one with 20 s | The block that is shown soonest goes first |
| `full-house-1067` | A stream that waited for its box pinned a ring's tail, while others pulled its head on. Policy held 18 s in a buffer of 15, and one block was fetched 11 times | A stream does not wait while the head moves and its boxes have room |
| Harder swarm | A lead was booked when its server answered, so nine waiting starts passed the test in one round | Leads that are promised count too |
| `heavy-loss-24` | Single packets of repair slipped into each bit of room before a block could, and took a fifth of the budget | While play waits, repair has only its floor, now 12% and not 4% |
| `heavy-loss-24` | A crowd's block waited 3 s for all its lines to be free at once | After 250 ms, whichever has waited longest has the line |
| 863 | A stall made the node move its feed's start, which cancelled what a late server still owed | What was due still goes |
| 30044, no fault | A merge brought a waiting stream forward by 72 s. Nodes that waited on it further back were owed 41 s of film at once, and took it for come | No stream is brought forward by more than a lead |
| The test of a starved node | It fetched and sent film that the picture had passed in a gap | That is skipped |

We had hoped for one invariant, that granted play has its capacity by construction. The first row is that, and it did most for
thin leads. The rest are two other kinds: policy took film for sent that transport still owed, and a queue had no order.

## What was tried

All were settings of the scratch build, and the losers were never committed. The first table is 600 seeds of the harder swarm and 50
variants of `turmoil`.

| Build | Blocks with under 1 s to spare | Seeds failed | `turmoil` failed |
|---|---|---|---|
| Before | 15,072 | 6 | 6 |
| Turns, waiting streams and the floor of 4%, in the old order | 6,648 | 4 | 3 |
| ... in order of showing | 6,490 | 4 | 1 |

Order alone had been tried before, and did nothing. We think that was because it had no leads to spend. Three blocks assured in place of
two halved the first column again. On 1,000 seeds, counting promised leads and raising the floor took failures from 6 to none, though the next 500 had 5.

The second table is 32 scenarios that had failed, under 12 seeds each. Those that fail most have a storm on one small node.

| Change | Of 384, failed | With `isolation` broken | With `resume` or `silence` broken |
|---|---|---|---|
| None | 82 | 48 | 35 and 13 |
| No parity for a start while the node is behind. Kept | 76 | 35 | 31 and 28 |
| All that was kept by then | 74 | 34 | 30 and 22 |
| ... and rebooted boxes may owe twice as much | 72 | 41 | 25 and 18 |
| ... or stop waiting after 1.5 s, not 3 | 70 | 55 | 15 and 15 |

The last two only move lateness from blank boxes to bystanders, so they were not kept. Nor was spreading normal play over the second as bursts
are (83 failed against 80, and on another set 83 against 88), nor holding starts back while any lead is thin (6 against 5).

Two mistakes of our own were found by fresh seeds. Serving by the picture put a parked stream's last blocks behind all others, for
good (9865 under seed 4). And the first test of the crowd's lines passed without the cure, so it was written again.

## Where it stands

"Now" includes the cures for [overlapping failures](when-two-nodes-are-down.md), which were made at the same time. All is simulated.

| | At 78e294e | Now |
|---|---|---|
| The audit's 270 records | 5 broken | None, at 012a035 |
| Their frames and refusals | 67,030,693 and 221,633 | 66,563,421 and 224,721 |
| 480 fresh records (variants from 5000, of the five fullest scenarios) | 23 broken | 1, at c0a8692 |
| Seeds 1 to 10,000 | 21 late | 6, at f6dd54f and at 012a035 |
| Seeds 60,001 to 68,000, which nothing was tuned on | 21 late | 6, at f6dd54f |

Among the fresh records `turmoil` plays 4% fewer frames, and the other scenarios are within 1%.

Of the 12 late seeds at f6dd54f, nine have two or more nodes down at once. The other three are not cured:

- In 5318 most of the audience reboots while one of a title's three servers, of 12 streams each, is paused. The others are busy, and
  a box is blank for 2.9 s across the fifth second.
- In 600 such a server is paused 3 s after the only access node came back, and a gap lasts until 5.6 s after the pause. We did not trace it to the end.
- In 60289 the only server is wiped. A ring's head moves on while its feed is lost, so after a long outage it claims film that it never
  had, and we think that fetching it, with no reservation, is what fills the server. Ending the ring where its film ends would be the cure.

A buffer can still be asked to hold more leads than fit, since starts do not wait for it. We saw that make nobody late once streams stopped pinning rings.
