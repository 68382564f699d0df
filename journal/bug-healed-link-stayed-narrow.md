# A lone node's healed link stayed narrow for too long

**Found by:** A model, in simulated evenings 810034 and 820077.

**How it showed.** Viewers were still interrupted over 5 s after the link was whole. Of 42 simulated lone nodes, narrowed to between a fifth and three quarters, 13 broke a promise.

**Causes.**

1. Viewers who had been shed asked for the rest of blocks that were never sent. That counted as loss, at times five times all that was sent, and failed the trials.
2. The climb took seven trials or more, after a wait of up to 3 s, and one failure began it afresh.

**Fix.** Only a receiver that is being served the film can have lost any of it, and a trial allows for chance. While viewers wait, a link that passes a rate at which it had failed is tried for all that it needs in one step,
and that trial may lose a quarter of what it would on the old link. The longest wait is 1.5 s, or 0.4 s under a quarter of the old load. All 42 now keep every promise, and 11 of 12 harder ones.

| Tried | Broke a promise |
|---|---|
| The one step alone | 9 or 10 |
| The one step only after the last trial's losses are in | 14 |
| The truer loss alone | 14 |
| Tolerating the loss of all askers, or trying while much is lost | No better |

**Cost.** A link that is still narrow is now and then overrun until its echoes are late, for about 0.1 s. That step was first taken in hubs too, where nobody need wait, and one of 41 simulated hubs then had a stall that it now has not.

**Test.** `NarrowLink.ALoneNodeServesEverybodySoonAfterItHeals`, `LinkMeter.ANarrowLinkIsNotFloodedByTrialsWhileNobodyWaits` and `LinkMeter.ALinkThatCarriedNextToNothingIsWholeSoonAfterItHeals`.

## What was left of it

`lone-node-heals-late` still failed on about one seed in ten. A model traced three, by logging the meter at each beat and one box's every Want and ask. There were two causes.

1. The link carried about 12 streams, so a small trial was a few packets, and two in a row failed by chance. The whole was tried only after those. A node that has under a quarter of its old load, with viewers waiting, now tries the whole every 1.5 s.
2. Boxes that were still served took the link's loss for their own line's, and rested for 3 s and then 6. That outlasted the fault. A `Status` now says that the link is narrow, and a box then does not rest. After a rest it also forgets the old loss, by which a healed line had failed its trial.

| Of 64 seeds | Fail |
|---|---|
| The regular trial of the whole alone | 4 |
| Forgetting the old loss alone | 6 |
| Both | 3 |
| Both, and no rest on a narrow link | 0 |

The few who are served on such a link lose film at each trial. Released boxes still rest. Test: `test_a_lone_node_serves_everybody_soon_after_its_link_heals_on_every_seed`.
