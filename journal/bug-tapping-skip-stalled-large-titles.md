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
