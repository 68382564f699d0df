# Flights that only added load, and other bugs behind pinned seeds

All figures are simulated, and were traced by a model. Options were switches in a scratch build.

## The problem

Several tests pin seeds of scenarios that fail on a few per cent of all seeds. A message that grows by a byte moves every simulated time by microseconds, and other seeds then fail.
So unrelated changes turned seven such tests. A pin says nothing about which change is to blame, and the only lasting answer is a lower rate. We traced each subscription, grant, block and trial of the failures.

Failures are too rare to compare options by. For `wiped-lone-server` we also counted the viewers who stall or have a gap over 3.5 s after the server answers again, which are called *late* below.

## Starving boxes fled from a server that was swamped

**Seen in** `wiped-lone-server`. The server has 37 streams, and its viewers need about 27. Yet it sent all 37 for eight seconds.

**Cause.** Every box was starving, so every box tried a peer, and two nodes asked for the same film. The first ask needs no start, since its backlog lives on its stream's lease.
The second shares that stream, which costs a start for each. Such starts held 15 streams, and a start is not given back when its trial ends. The asks of other viewers were denied meanwhile, and those fled too.

| Option, on 32 or 40 seeds | Seeds that fail | Late viewers in a run |
|---|---|---|
| None | 2 of 32 | 4.4 |
| A start is given back when its rider leaves | 13 of 32 | 4.7 |
| The second ask opens a stream of its own | 5 of 32 | 4.1 |
| A feed that nobody reads loses its backlog | 2 of 32 | 3.6 |
| No box flees for 8 s, by the simulator's clock. This is the bound | 0 of 32 | 0.2 |
| No flight for 1 s after the node was denied a stream for a picture with no film | 1 of 40 | 2.5 |
| ... for 2 s | 0 of 40 | 2.0 |
| ... for 4 s | 0 of 40 | 1.7 |
| ... and for 4 s after the first server is back. **Kept** | 0 of 40 | 0.4 |

Giving starts back was our first guess, and the worst. We did not trace why; we think that it only lets more flights in.

**The rule.** A node says `peers_busy` while the servers are swamped, since a peer would ask the same servers. Boxes of earlier releases know that field, and stay too.
It is not said if a holder is out of the node's reach, or if the node has lost capacity itself. Saying it whatever holders were reached made `liars-fill-small-servers` worse: 282 violations on 16 seeds, for 206.
A box of this release still leaves a node that is full, or whose link loses film. Every box still leaves one that fails or sends it away.

**Cost.** If a node's intake fails in part, unnoticed, while the servers deny it streams, its boxes leave up to 4 s after the last denial. So does a box whose film a peer happens to hold.

## A box started on one block behind a narrow link

**Seen in** `box-starts-on-a-narrow-node` and evening 940193. A picture began on half a second of film, the next block was lost, and a peer's came too late.
In 940193 the link flaps, so it passes its trials, and the node has often just withdrawn its finding. A box that a peer had rescued also stayed with the narrow node, if that sent one more block.

| Option | Narrow node, of 32 seeds, to 72 s | 940193, of 16 seeds |
|---|---|---|
| None | 4 | 10 |
| A control waits for 0.9 s of film while the link is narrow | 2, to 95 s | 10 |
| Every start does, and in 940193 for two minutes after the last finding | 2 | 2 |
| ... and a box moves to a peer that is not narrow and has fed it | 1 | |
| ... and tries one as soon as it lacks its lead or presses a key. **Kept** | 0 | |
| ... or only when it presses a key | 1 | |
| The third row, but not for a session's first command | | 9 |

We do not know why the last row gains so little. A node with no peer asks for no such cushion: with it, an interrupted box of `lone-node-heals-late` came back 0.2 s too late.

**Cost.** For two minutes after a finding, a start at that node waits for its second or third block.

**Still open.** A narrow link can pass all its trials once most boxes have left. A box that then starves drops its trial of a peer at the first packet of its own node, and may stall for 0.2 s.

## Boxes that lie took a stream at each flight

[Ranking flights as controls](why-evenings-fail.md) had not helped. But a liar gives itself away: no picture gets 30 s ahead of the film that it is sent.
A node now pauses such a session, and grants its renewals with no film, until the box makes a control or reports an interruption. So a box that was wrongly suspected would lose 10 s at most, and could flee meanwhile.
Of 16 seeds of `liars-fill-small-servers`, 13 failed before, 11 with the first rule above, and 3 with this one too. Violations fell from 260 to 10.

## Rebooted boxes queued for starts that were longer than they needed

In evening 830150 two servers have about 24 streams to spare for some 35 starts of 2.5 s each. A picture that has had to wait was already sent 0.4 s less, but not that of a rebooted box. Now it is.

| Option, on 80 seeds of that evening | Seeds that fail |
|---|---|
| None | 11 |
| At swamped servers a rebooted box stops waiting for a start after 1 s, not 2 | 11 |
| ... at once | 12 of 40, most by stalls |
| It is sent 0.4 s less. **Kept** | 6 |
| ... and never goes to a lossy server while sound ones are only busy | 6 |
| ... and stops waiting after 1 s too | 4 |

The last is within chance of what was kept, and gives up a rule that has a test. `boxes-reboot-after-a-server-fails` went from 5 seeds of 32 to 1.

## A hole far ahead of a picture was mended only when the picture met it

**Seen in** `FiniteCpus.NearlyFullServersGetTheirViewersBackSoonAfterASlowSpell`. A box rode a shared stream 13 s ahead of its picture, and the servers' slow spell left it a hole of 4 s.
Policy counted that film as sent. The box had named the hole in every `Want` for seven seconds, but asked for it only when it was due, block by block, from servers with no spare.

A node now takes a reported hole back among the blocks that the viewer lacks, and the next regrouping leases a patch. It does so if four blocks or more of it lie beyond the lead, and are on no ride and in no backlog.

| Option, on 8 seeds | Seeds with a gap over 15 s after the spell |
|---|---|
| None | 7 |
| Not within 4 s of a grant or a correction | 6 |
| At any time, and however little of the hole is beyond the lead | 3 |
| ... and the node forgets that it holds those blocks | 5 |
| At any time, for four blocks or more. **Kept** | 2 of 4 |

The third row patched single blocks for small boxes in the middle of an outage, and one seed of `lone-node-heals-late` and two more of `lone-node-returns-to-a-scattered-crowd` failed with it. **That case still has little margin.**

## A control that took no room waited behind those that did

In evening 880009 a jump in a title of its own waited 4 s, beside 150 free streams. The first in the queue was waiting for the hub's next word, which was filed as a wait for a start. Nobody may pass such a one for a start.
That wait now has its own name, and holds up only those who take more of the hub. `OverloadBySeed` 4 passes again with the last two changes, which we did not trace, and take for chance.

## Where it stands

"Before" is 704a9876, or else the first row of a table above. Seeds from 101 on are fresh: no option was chosen on them.

| Scenario | Seeds that failed before | Now |
|---|---|---|
| `wiped-lone-server` | 5 of 1 to 40; 8 of 100 | None of 1 to 40; 1 of 1001 to 1100 |
| `liars-fill-small-servers`, 1 to 32 | 24 | 4 |
| `box-starts-on-a-narrow-node`, 1 to 32 | 5 | 1 |
| Evening 940193, with other seeds | 10 of 16 | 1 of 24 fresh ones |
| `boxes-reboot-after-a-server-fails`, 1 to 32 | 6 | 1 |
| `narrowed-link`, 1 to 32 and 101 to 132 | 2 and none | None and 2 |
| `lone-node-came-back-in-two-slow-waves`, 1 to 32 and 101 to 148 | 1 and 5 | None and 6 |

**The last two are no better.** Their first 32 seeds now pass by chance, as does seed 101 of `node-dies-in-a-storm-on-full-servers`, which fails on 1 of the next 60. Each lost its mark, and has a new test that is expected to fail.
Their counts went, since a test that needs all of the same seeds to pass is stricter.

On seed 1006 of `wiped-lone-server` a node fetches one viewer's film block by block for five seconds, with no lease. We think that a hold claims film that never came, as [seen before](leads-that-were-never-built.md#where-it-stands).
`BookedTime.ALoneNodeServesAStormWithin20SecondsOfASlowSpell` had come to pass on its 16 seeds before any of this, and we did not trace why.

**The pins are still brittle.** A test that needs 32 seeds of a scenario that fails on 2% turns at about every second change of a message's size.
