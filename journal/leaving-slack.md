# Leaving slack on full nodes and servers

All figures are simulated, and were traced by a model. Options were switches in a scratch build.

**These cures are not in the program.** They are in `bench/leaving-slack.patch`, and "now" and "kept" below speak of that patch.
With it `FiniteCpus.NearlyFullServersGetTheirViewersBackSoonAfterASlowSpell` fails. That case has no margin: without the patch, gaps go on past its limit on four seeds of five.

## A full node had nothing left for repair

In evening 870015 a crowd on lines that lose 9% scans, and plays on apart. It failed on 31 seeds of 32, with no fault. The sender's trains showed three causes.

1. A lease for repair pays for one block, and is then in debt for 3 s. A second loss needs the spare, and starts had taken all of that. One block was sent only after its picture had stalled.
2. A play out of a scan that had waited at all began with no start, and so got no lead.
3. Such a viewer's backlog lives on its stream's lease. When another boarded that stream, the lease passed to the group, and the first was sent nothing for 3 s. Servers already guarded against this.

Now controls wait while urgent film waits for the spare, and a lone node keeps the square root of its budget from them and from newcomers. A play out of a scan waits 0.5 s for a start. Whoever boards such a stream leases a start for its first rider.

| Seeds of 870015 that fail | |
|---|---|
| The cures of 2 and 3 | 6 of 10 |
| Those, and a second lease of 10% for urgent repair | 3 of 10. A greedy crowd could take more than its leases by it |
| Those, and repair borrows a second from its own lease | 8 of 10 |
| With that loan, controls wait for the spare | 6 of 10 |
| That, and the lone node's slack | 0 of 10 |
| The same with no loan, which was kept | 0 of 8, and later 7 of 32 |

So it is rarer, and **not cured**. `lone-node-returns-to-a-scattered-crowd` went from 22 seeds of 32 to none of 16.

A lone node at first kept its slack while its link was narrow too. One viewer of evening 820077 then resumed 0.1 s late, so it now gives that up.
Evening 890009 passed and failed by turns among these variants, since its node finds its link healed only after about 5 s. Its pass owes something to chance.

Four times the headroom on every access node took 33 hard runs from 19 failures to 11, and admitted up to 15% fewer. It was not kept, since a pair with 1.25 streams for each viewer then refused one, against the manual.

## Servers kept room for an even load

In 1300026 a disk was slow for a second, and its streams stayed on the other server. Controls then filled the first again, to 60 and 47 streams of 107, and the fuller one died.
Access nodes now tell each server what the fullest other would pass to it, and it keeps that from controls too. Violations on three seeds fell from 2,609 to 104. All three still failed, since 95 streams leave the survivor no spare.

| Slack on each server, in square roots of its budget | Of 40 hard runs, failed | Viewers on three servers of 30 streams |
|---|---|---|
| None | 11 | 36.5 |
| 0.4 | 8 | 30.9 |
| 0.5, from newcomers only | 7 | 30.5 |

Half a square root was kept, in whole streams. That is 1.5% of a server of 1,000, and 7% of one of 30. `wiped-lone-server` has 24.3 viewers for 26.3, and the floor of `long-pause-loses-its-server` fell from 55 to 51.
`boxes-reboot-after-a-server-fails` went from 5 seeds of 32 to none.

## Film stayed behind a picture that was going on in a gap

**Found by:** A model, in simulation: `wiped-lone-server`, and the cold starts of evenings 840030 and 1200085.

**How it showed.** Viewers of small full servers had gaps 7 s after the fault was over. On seed 5, one also waited 5 s for a first picture.

**Cause.** After its longest stall a picture goes on with no film. The node began again at the block that the picture had reached, and the box asked only 0.5 s ahead.
A full server sends no faster than a picture moves, so film came just too late, or with no lead. On seed 5 the server sent 37 streams of 37 for eight seconds, and a viewer who had resumed at 29.6 s had a gap at 34.4 s.
Nodes also asked a second server for late blocks, and repair was up to a third of what the servers sent in 1200085.

**The cure.** A box in a gap asks 1.5 s ahead from the first. A node that restarts such a picture, or has kept its request waiting, begins 1 s ahead. A server with no spare sends no whole block as a second source.

| Seeds that fail; violations | `wiped-lone-server`, of 20 | 840030, of 2 | `cold-start-on-full-servers`, of 5 |
|---|---|---|---|
| Before | 3; 41 | 2; 115 | 5; 72 |
| The notice alone | 0 | 0 | 5; 14 |
| That, and no second copies | 0 | 0 | 3; 9 |
| Those, with 0.5 s more notice. Not kept | 1; 4 | 0 | 5; 77 |
| Only ranking a box's renewal with a failure's guests. Not kept | 3; 13 | 2; 89 | 5; 104 |
| Only holding controls until leads are 1.5 s. Not kept | 2; 22 | 2; 291 | 5; 66 |

**Cost.** A gap that has begun can last up to a second longer.

With all of the patch, `wiped-lone-server` passed on 40 seeds of 40.

**Still open.** `cold-start-on-full-servers` fails on 7 seeds of 10. Its servers are at their budgets for five seconds, though they need under two thirds of that afterwards.

## Standbys on a named peer

These were not built. Of the failures that we traced, only 1300026 lacked room on a particular node. The others had room, and spent it on [film that came too late](#film-stayed-behind-a-picture-that-was-going-on-in-a-gap), or lost it to [a hung read](bug-a-hung-read-outlasts-its-disks-fault.md).

## Evenings that still failed

| Evenings | What the history shows |
|---|---|
| 830198, 3100072 | A lone node that was stopped reports no room for 5 s after it wakes, and for most of that sends under half its budget |
| 1100057 | A server whose link flaps is left only after 5 s. Its blocks are of one packet, so we think that no part of one is seen to be lost |
| 1100133 | Controls wait while one node's link from the servers is narrow, and a newcomer is let in |
| 2700066 | Gaps go on for 7 s after a lone node's link has stopped narrowing |

## A second try

Another model found that nodes went on asking late servers for film. With those asks rationed, the slow spell's test passed, on 30 seeds of 32 for 27.
But `Field.ABoxWhoseOwnLineFailsStaysWhereItIs` and four pinned cases of `test_open_scenarios.py` then failed, and none was traced. So that is not in the program either.
