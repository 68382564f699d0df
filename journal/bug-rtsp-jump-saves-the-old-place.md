# An RTSP jump saved the place that it left

Found by a model, as an independent tester of 2.0.0. A gateway that was killed 6 s after a jump resumed from before it.

**Cause.** The box saves at the effect, when the gateway has not yet named the new place, and then not for 10 s. HLS did the same.

**Fix.** The gateway names the target once the jump has taken effect, and the box saves a named place that has leapt within 2 s. Any sooner, and a scan would save four times a second.

Naming the target before the jump would be simpler, but a jump can wait, and a periodic save would then have a place that nobody had reached.

**Cost.** One more save for each jump.

**Test.** `AfterAJumpNoFrameFromBeforeItIsThePlace` in src/client/gateway/rtsp/receipts_test.cpp. `ANamedPlaceThatLeapsIsSavedSoon` in src/client/box/owner_test.cpp.
