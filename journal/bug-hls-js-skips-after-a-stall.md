# hls.js moved on by 0.1 s after a stall

Found by a model, running the tests: `test_hls_js_resumes_seeks_and_outlives_its_node_and_the_gateway` now and then saw three played ranges, and not two. Another model, as an independent tester of 2.0.0, caught it twice with `bufferNudgeOnStall` in the player's log, and no hole in its buffer.

**Cause.** It is the player's own act. A restart of the gateway outlasts the 1 to 3 s that a player holds, so the picture stalls. If hls.js polls after film has come and before the picture moves, and a seek has left it two ranges, it adds `nudgeOffset` to its clock.

**Not cured in the gateway.** No answer can prevent that poll. More in hand would make stalls rarer, but film comes at the speed of play, so the lead could only be had by holding back every start and seek for some seconds.

**Test.** The test blamed the gateway for the player's choice. It now runs hls.js with no gap controller, so any hole that the gateway leaves stops the picture and fails it. `nudgeOffset: 0` was tried first. That is still a seek, and in 1 of 26 runs the picture went back three frames, probably by it.

On an overloaded machine the test also failed, in 2 of those runs, because the browser did not report its first eight pictures. It now asks the browser where play began, and allows one frame where it allowed five.

The script that came with [one session class](one-session-for-every-player.md) sets the nudge to 0.

**Why no server can cure it.** In hls.js 1.7.5, `_tryFixBufferStall` nudges if the video is waiting, has two buffered ranges, and holds over 0.1 s. The ranges come from the viewer's seek. Every stall ends with such a moment, since Chromium goes on only some time after it has film.
Only the poll's timing decides, and no lead outlasts every outage. The page can prevent it, with `gapController: null`.
