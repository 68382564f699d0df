# A paused HLS player took the place back from another screen

**Found by:** A model, as an independent tester of the clients.

**How it showed.** hls.js was paused at frame 160. Another screen was acknowledged at 5078, and within 10 s the store had 162. Chromium's own player did the same.

**Cause.** Saves are ordered by date, and every change of the estimate was dated now. CMCD's `bl` is rounded, so the estimate wobbled at each request. With no CMCD it stepped back once the buffer was full.

**Fix.** A report moves the place only if it differs by 0.3 s. With no reports the place has the date at which that film was delivered, which is the earliest that it can have been seen.

**Cost.** A player with no CMCD yields to what another screen saved within one buffer's length of play.

**Test.** `FillingABufferInAPauseIsNoLaterAct` in src/client/gateway/hls/viewing_test.cpp.
