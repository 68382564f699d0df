# A node that its processors limit is slow to adopt a whole peer

**Found by:** A model, giving the limit on a node's viewers a test. [Booking processor time](booking-processor-time.md) has since cured it.

**How it shows.** Two nodes stop at about 160 viewers each, at half of their processors' time. One is killed. The other carries them all in the end, but the last waits 12 s, and 84 break `resume` (simulated, with a cost for each message and byte).

**Cause.** A guest costs about twice as much while it lands. The strain then passes its limit, and [the allowance](bug-nodes-short-of-time-collapse-together.md) lets only a few more in at a time.

**What was tried.**

| Change | Viewers | Late |
|---|---|---|
| None | 322 | 84 |
| Room for guests at twice their cost | 256 | 37 |
| At three times | 216 | 3 |
| No limit on the streams of guests, and four times the starts | 322 | 2 |
| That, and room at twice their cost | 256 | 0 |

The last was not kept. It takes away the allowance that stopped five real nodes from collapsing together, and we had no quiet machine to show that they would not.

**Test.** `Overload.ANodeAdoptsAllOfItsOnlyPeersViewersWithinFiveSeconds`.
