# Why evenings fail, and the cures that were not kept

All figures are simulated. The causes are model-labelled, from each history's usage and first violations. Only those that have a section below were traced further.

## The problem

995 of 1,000 fresh evenings should pass. We had processor time for 614, and 599 passed. None gave a wrong answer or lost a save, and 14 of the 15 that failed are undersized.

| Program | First seed | Evenings | Passed |
|---|---|---|---|
| 4d988bd9 | 1100001 | 232 | 227 |
| With the first [cure for repeated repair](repair-that-came-twice.md) | 1200001 | 300 | 292 |
| With the cure that was kept | 1300001 | 82 | 80 |

So that cure, which ends one evening's 1,996 stalls, does not move the total.

| Cause | Evenings |
|---|---|
| Every access node restarts on a full cluster, and gaps go on for up to 2 s too long | 1200026, 1200085, 1200087, 1200155, 1300055 |
| A crowd reboots on full nodes, or their lines lose 9% | 1100080, 1100091, 1200269 |
| One of a few full servers flaps, hangs or dies | 1100057, 1300026 |
| A control waits beside room, or a newcomer passes it | 1100133, 1200175 |
| A lone node is slow to find that its link has healed | 1200069 |
| A box is admitted while its film is being lost | 1100066 |
| One stall, on a line that loses 9% in bursts | 1200197 |

Each cure below was a few lines behind a switch in a scratch build.

## Cold starts

On full servers a box's film comes no faster than it plays. In 1200085 one box lost 10, 8, 8, 5 and 5 frames of five blocks, so it was catching up. After 2 s it asked to start afresh, with 1.5 s of notice, and lost four whole blocks.

| Six seeds each: those that fail; frames in gaps | 1200085 | 1200026 | 1100066 |
|---|---|---|---|
| As it is | 6; 13,681 | 2; 14,991 | 1; 62,100 |
| A box that has shown a frame within 0.6 s does not start afresh, for up to 6 s | 4; 12,011 | 2; 14,231 | 1; 62,089 |
| The first fresh start gives only 0.5 s of notice | 6; 14,410 | 0; 15,397 | 3; 62,258 |

The first is worth trying on more seeds. Six cannot tell it from chance, and it changes what boxes do under a late node, which needs a run at full size. Up to a third of what those servers send is repair, which is the next thing to trace.

With tiny buffers (840030) all of four seeds fail, and three with that rule. If the door keeps 1.35 s of buffer for each stream, and not 0.9, all four pass. But 117 viewers then watch, and not 144,
and [a refusal with a second for each stream](bug-evenings-that-still-fail.md) breaks a promise too.

## A first picture that never comes

A box whose granted film does not come repeats its command every 2 s. The node takes that for a control, and full servers keep it waiting. After 10 s the box is interrupted, which has a failure's priority, and it plays within 0.1 s.
Giving the repeat that priority cured 1100066 itself, and changed none of 24 other runs. It was not kept, since a late node's boxes would all claim it at once.

## Boxes that lie

We ranked a flight as a control if the box's home had reported within 0.6 s. Of six seeds of `liars-fill-small-servers` five still failed, for six.
And a node that has just died has reported as lately: four seeds of `node-dies-in-a-storm-on-full-servers` had 70 stalls, for none. The home would have to vouch for each flight.

## Boxes that come back after three minutes

We judged a rebooted box like one that comes home, which may be refused, once its node keeps no room for an absent box. In `Hub.ExpectedToFail*` the last box to come back then had no picture.
That trades a late resume at the next failure for a refusal with no failure at all.

## A narrow intake

A node already knows when most of its servers seem to lose film, and takes that for its own fault. We had it refuse newcomers meanwhile.

| `Intake.ExpectedToFail*` | Frames in gaps |
|---|---|
| As it is | 15,002 |
| The door stays shut for 2 s after the last such sign | 308 |
| For 10 s | 33 |

It is the best of these attempts, and it opens again by itself, unlike [the first](bug-node-keeps-no-account-of-its-intake.md). But the sign comes only once film is lost, so the test still fails.
Sockets that overflow on a busy machine give the same sign. It should be run on real processes before it is kept.

## The same thousand evenings on two programs

An engineer (a model) ran the seeds from 3200001. 4.0.0 passed 974, and 704a9876 passed 965. Both failed 21, only the newer 14, and only the older 5. Chance gives so uneven a split about one time in sixteen.
The draws are the same. The stricter checker of `refusal` is not the cause, since all 14 break only `isolation`.

Any change turns some evenings, so those 19 scenarios were run again with seeds 1 to 4.

| Runs that failed | 4.0.0 | 704a9876 |
|---|---|---|
| The 14 that only 704a9876 failed | 26 of 56 | 29 of 56 |
| The 5 that only 4.0.0 failed | 11 of 20 | 9 of 20 |

The failures of these moved by two or more of the four: 3200554 (0 to 2), 3200607 (3 to 1), 3200880 (0 to 3).

The groups below are model-labelled, from each scenario and its first violations. None was traced further, and no cure was tried. A star marks those that 4.0.0 passed.

| What came before the failure | Evenings, less 3200000 |
|---|---|
| Every access node, or a lone one, returns from a kill or a cut | 60, 84, 241, 277, 390, 400\*, 552, 762, 880\*, 882\* |
| An access node's link is narrowed | 118\*, 203\*, 308\*, 329, 344\*, 368, 645\*, 991\* |
| An access node loses packets, large packets or multicast | 450, 517\*, 561, 681, 717, 781 |
| A small cluster's lines lose 9% | 1\*, 19\*, 44, 326\* |
| A storm on a small cluster, with no fault near it | 554\*, 825, 866, 917 |
| A crowd reboots as one of three small servers narrows | 300 |
| One stall in the evening's first second | 365 |
| A lone node with a small synch buffer refuses newcomers | 555 |

A full lone node that is cut from its servers for 2 s has late gaps if its synch buffer holds a second for each stream, with boxes of 4, 8 or 44 s. With 20 s for each it has none. That is one seed of `full-lone-node-is-cut-from-its-servers`.
