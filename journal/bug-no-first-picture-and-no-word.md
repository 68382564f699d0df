# A viewer who never got a first picture was never told

**Found by:** A model, checking why a test had been changed to wait for its first picture.

**How it showed.** The film or the nodes fail between the admission and the first frame. The screen stayed black for good, with no gap, interruption or refusal.

**Cause.** A gap needs a clock, which starts at the first picture, and an interruption needed a gap.

**Fix.** Ten seconds from the admission with no picture are an interruption too. The picture then begins with the box's own play, which is announced, so that a page clears its notice.

**Cost.** None.

**Test.** `Field.AViewerWhoseNodesFailBeforeTheFirstPictureIsToldAndThenPlays`.
