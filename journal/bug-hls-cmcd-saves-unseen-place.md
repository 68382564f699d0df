# With CMCD, a place was saved that nobody reached

Found by a model, as an independent tester of 2.0.0. A viewer who sought back into buffered film and left at 7 s resumed at 33 s.

**Cause.** A seek began a new estimate at the segment that was asked for, and the estimate never went below its start.

**Fix.** With a report, the place is the start of that segment, less the buffer.

**Cost.** None.

**Test.** `ASeekBackIntoWhatThePlayerHoldsIsSavedThere` in src/client/gateway/hls/viewing_test.cpp.
