# A gateway that had stood still undid a later place

**Found by:** A model, as an independent tester of the clients.

**How it showed.** The gateway was stopped for 15 s. Its viewers went on at boxes, to frame 5025. When it woke, the page's and both RTSP players' places became 320.

**Cause.** There were two. What had waited in a socket was dated when it was read. And the minute of grace for a box that plays on by itself did not cover a place that its owner names, so an RTSP player that was still there took the place with its first new frame, after any outage.

**Fix.** A page's frame dates from no later than 2 s after the box last handed one over, and an RTSP frame from when it was sent. What an HLS player says in the 3 s after a freeze dates from before it. Named places have the minute of grace.

That minute was also counted in film alone, so that a scan at 32 times used it up in 2 s, as another tester found. It now takes a minute by the clock too.

**What did not work.** With only the dates mended, both RTSP players still did it: FFmpeg does not exit until it has read another frame.

**Cost.** None.

**Test.** `test_a_player_that_outlasts_a_frozen_gateway_does_not_undo_a_later_place` in tests/test_viewings.py, and `HlsViewing.AReportThatWaitedForAFrozenGatewayIsNoLaterAct`.
`ADistantPlayerThatPlaysOnByItselfYieldsToo`, `AFrameThatIsNamedLateDatesFromWhenItCouldBeShown` and `AScanThatWaitedOutACutLineHasItsWholeMinuteToo` in src/client/box/absence_test.cpp.
