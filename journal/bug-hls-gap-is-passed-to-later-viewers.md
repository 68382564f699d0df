# One viewer's gap was served to later ones

Found by a model, as an independent tester of 2.0.0. With the fault long gone, the next viewer lost the same segment.

**Cause.** The gateway marked the gap for everybody, for five minutes.

**Fix.** A gap belongs to the viewing whose box failed to get the block, until its next seek.

**Cost.** None.

**Test.** tests/test_gaps.py, in five stock players.
