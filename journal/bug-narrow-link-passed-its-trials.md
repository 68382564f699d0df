# A narrow link passed its trials

**Found by:** A model, in simulated evenings.

**How it showed.** A node was left with half of what it was sending. It went back to its whole budget every few seconds, called its viewers home and stalled them again: 83 to 263 violations, in six seeds of six.
Some links were never found narrow at all.

**Causes.**

1. A trial believed what was sent unless echoes were late, and a link can drop without delaying.
2. After a hush the node asks 16 boxes for four echoes each, to learn their usual delay. On a thin link those queued behind each other, so the queue became the usual delay.
3. A block that was lost whole was not counted as lost, and at a low bit rate most are. An ask that was only repeated was counted each time.

**Fix.** A trial stands only if no more film than usual has been asked for 0.4 s after it. The next trial does not wait for that. A link that is known to be narrow is cut again while it loses a quarter of its film.
A hush may lower any box's usual delay, and raise only that of the box that is asked first. Whole blocks count toward finding a link narrow, and repeated asks do not.

| Cure that failed | Why |
|---|---|
| Judging trials by loss, alone | Four seeds of six passed. The second cause hid the delay, and the usual loss crept up to 11% while the link was overrun |
| Counting whole blocks against a trial | A server that is held to its capacity is asked for blocks that are only late, so a wrong finding confirmed itself |
| Judging by the loss from before the finding | The same, with packets that were still on their way. The loss between trials now counts as usual, up to 12%. With more, a failed trial confirms nothing |
| Counting every ask against a trial | A crowd asks once each for the packet that its group lost, so a healed link never passed, and a lone node stayed narrow for good. A trial now counts such a packet once |
| Counting it once for cuts too | Repairs go to each box alone and swell what is sent, so cuts came late and shallow |

**Cost.** A healed link gets its capacity back 0.4 s later, and its steps now grow further to make up for that.

**Test.** `GreySeed.ANarrowLinkFailsItsTrial`, `NarrowLink.*`, `LinkMeter.ATrialThatCostsFilmFailsThoughNothingIsLate` and `LinkMeter.ANarrowLinkThatGoesOnLosingFilmIsCutFurther`.
