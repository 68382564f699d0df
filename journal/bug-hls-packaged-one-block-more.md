# The count of packaged blocks was sometimes one too many

Found by a model, running the tests in a fresh clone. `test_each_block_is_packaged_once` failed now and then. It failed 1 of 6 runs before the fix.

**Cause.** A viewing with a start resumed first, at frame 0, and jumped only at its first request for a segment. Whether block 0 came in between was a race, for each of the test's two viewers. No block was packaged twice.

**Fix.** The box opens at the start that the URL names.

**Cost.** None.

**Test.** That test, unchanged. `AStartInTheUrlIsWhereTheBoxOpens` in src/client/gateway/hls/viewing_test.cpp.
