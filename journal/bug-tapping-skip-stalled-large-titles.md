# Tapping skip stalled titles of more than one stream

**Found by:** A tester (a model), in the record check. It was a regression from 4.0.0.

**How it showed.** On an idle cluster with clean lines, boxes tapped "skip" eight times, 0.1 to 0.7 s apart, on titles of two or three streams. In 84 bursts they had 13 to 31 stalls of up to 1.8 s, and up to 76 frames of gaps. 4.0.0 had five stalls, of 0.03 s or less.

**Cause.** [Two of our cures](bug-starts-were-timed-for-one-stream.md) did not meet. The first made the node call a large title's start slow on the usual line, so the box waits for 0.9 s of film. The second made a box hold its next tap back while such a start lasts, but only if the box had been told its line's rate. Any other box held a tap for 0.7 s at most, so each grant ended the start before it.

**Fix.** A box that does not know its line takes it for the usual one, as its node does, and reckons a large title's start from that. Titles of one stream are untouched.

| Simulated, in 54 runs of 20 boxes on titles of 1.25 to 3 streams | Stalls |
|---|---|
| Before | 20 |
| A start is reckoned by the title's mean block | 6, all under two streams |
| **By twice the mean** | 1 |

A box that knows its line goes by its largest recent block, so the mean was too little. On real processes the tester's two scripts had no stall and no gap, in one run each.

**Cost, simulated.** The longest wait of a tap on a title of three streams rose from 1.1 to 1.5 s.

**Test.** `tapping-skip-stalled-a-large-title.toml`. Before, 8 seeds of 12 broke `isolation`, and now none stalls.

## What another tester found afterwards

It is not wholly cured on real processes. That script had 3 stalls, of up to 0.47 s, in one more run of four, and `kvod watch` had one of 0.08 s.

With skip held down on a round trip of 200 ms, no tap shows for 3 to 9 s, in about one hold of twenty. Older boxes do the same. There the fix took gaps from 143 frames to none, but on a line that also lost 4% the stalls rose from 28 to 46. Neither has been traced, and neither has a test.

## The node keeps the rule

That fix had the box guess at its node's line, and left released boxes stalling. Now the node holds a large title's command back for up to 4 s after a grant, until a `Want` shows enough film to last through the next start: `changeover.h`.
The box's guess is gone. A box with no stated line therefore acts as those of 4.0.0 and 5.0.0 do, and the old tests now test the node.

| Simulated, in six runs of 40 boxes that tap 20 times, on titles of two and three streams | Stalls, with 2% loss | Median control, ms, with no loss |
|---|---|---|
| Nobody waits longer, as with a released box | 9 | 340 |
| The box guesses | 0 | 356 |
| **The node waits** | 0 | 407 |

On real processes, at 4.3 streams, six boxes that tapped ten times each stalled for 1.8 s and lost 69 to 93 frames with no rule. With the node's they had no stall and no gap, and showed 6 to 8 of the taps. Each was one run.

**What failed.** I had the node wait on every slow line too, and deleted the box's reckoning for a line that it knows. Nobody stalled. But the node assumes blocks of twice the mean where the box has measured them, so the longest skip of
`SlowLine.HasItsNewFilmRepairedAfterASkipJustPastItsLead` took 1.9 s for its 1.2. Titles of one stream or less are therefore still the box's affair, which boxes of 5.0.0 keep and those of 4.0.0 do not.
