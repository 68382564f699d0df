# An HLS player played on with no session

Found by a model, as an independent tester of 2.0.0. A player fetched the last I-frame and played on from the cache. A block did not stop it, and nothing was saved or recorded.

**Cause.** The box closed its session when its own clock reached the end, which is as long before the viewer does as the player's buffer. A stage of the viewing then went on with no box. An I-frame was enough to send the box there.

**Fix.** The box pauses at the last frame, and the session lasts until the viewing ends. The stage with no box is gone, so no request is answered without a live session.

**Cost.** The session of a finished film, paused and with no stream, lasts until the player hangs up or has been idle for 10 minutes. Its record comes then.

**Test.** `test_hls_keeps_its_session_at_the_end_and_serves_nothing_without_one` in tests/test_viewings.py.
