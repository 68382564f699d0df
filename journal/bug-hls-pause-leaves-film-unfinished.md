# One short pause left an HLS film unfinished

Found by a model, as an independent tester of 2.0.0. With no CMCD, a film of 50 s that was fetched to its end was listed at 13 s.

**Cause.** A player that goes quiet is taken to hold a full buffer, and that was never given back.

**Fix.** When it hangs up after the last segment, up to 45 s of that step back are forgiven. The place itself stays cautious.

**Cost.** Such a viewer who leaves in the last minute may be taken to have finished. One who was stepped back further than that, and held little, stays unfinished.

**Test.** `AShortPauseDoesNotKeepAPlayerWithNoReportsFromFinishing` in src/client/gateway/hls/viewing_test.cpp.
