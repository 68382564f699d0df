# An HLS jump that waited its turn was taken for a gap

**Found by:** A model, as an independent tester of 2.0.0, by reading. It has been shown only on a model of the box.

**Cause.** A jump's target counts as lost if only later film comes for 2 s. After a short jump back, that film may just have been on its way.

**Fix.** The box then pauses and jumps again, and only the second time counts.

**Cost.** A jump back to a block that really is lost shows its slate 2 s later (planned).

**Test.** `FilmThatWasOnItsWayDoesNotMakeAGapOfAJumpThatWaitsItsTurn` in src/client/gateway/hls/viewing_test.cpp.
