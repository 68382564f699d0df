# An HLS rewind at the very end hung

Found by a model, as an independent tester of 2.0.0. Every request then got 503 after 30 s.

**Cause.** The box reached the end and closed while the jump waited. The viewing waited for a clock that would never move.

**Fix.** The box pauses at the last frame, and the session lasts until the viewing ends. The stage with no box is gone, so no request is answered without a live session. A jump that waits survives that pause.

Pausing the box from the gateway just before the end was the first idea. The box is on another thread, so that only narrows the race.

**Cost.** None.

**Test.** `AJumpThatWaitsAsTheFilmEndsTakesEffect` in src/client/box/owner_test.cpp.
