# HLS and RTSP viewers were not told of a gap

Found by a model in an audit, and confirmed by a tester. HLS players skipped an empty segment, 8.6 s late, and RTSP held its picture.

**Cause.** Neither protocol has a word for it that players heed. The delay came from asking again for a block that the box had already tried to repair for 2 s.

**Fix.** A [slate](a-slate-for-a-gap.md). It comes as soon as the box gives up, if later film has been there for 2 s. After an outage the block is still asked for again.

**Cost.** None.

**Test.** tests/test_gaps.py, in five stock players.
