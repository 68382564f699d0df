# HLS served cached film to blocked viewers

Found by a model, as an independent tester of 2.0.0. After the last segments, a blocked, an unentitled and a displaced viewer each fetched the whole film backwards.

**Cause.** The box closed its session when its own clock reached the end, which is as long before the viewer does as the player's buffer. A stage of the viewing then went on with no box.

**Fix.** The box pauses at the last frame, and the session lasts until the viewing ends. The stage with no box is gone, so no request is answered without a live session.

**Cost.** The session of a finished film, paused and with no stream, lasts until the player hangs up or has been idle for 10 minutes. Its record comes then.

**Test.** `test_hls_keeps_its_session_at_the_end_and_serves_nothing_without_one` in tests/test_viewings.py.
