# ffplay skipped minutes of film, and was saved there

**Found by:** A model, as an independent tester of the clients.

**How it showed.** After a block of 8 s, a `forget`, or 5 s with no gateway, ffplay went on minutes later. Frame 4986 was saved, where it had reached 831 at most.

**Cause.** FFmpeg skips a segment that fails, as fast as it can ask. A viewing that had been stopped opened again 5 s later at whichever segment came next.

**Fix.** A stopped viewing stays shut for as long as such a player keeps asking, so it runs to the playlist's end and exits. If it comes back beyond its saved place after a break that the gateway did not see, nothing is saved until it has played a minute there, or its viewer seeks.

**Still open.** The skip itself, while the gateway is away. The first request that arrives is just that of a viewer who has sought, so it can be neither refused nor given a slate.

**Cost.** A real seek as such a player's first request after a break is saved a minute late.

**Test.** `APlayerThatSkipsWhatItIsRefusedIsNotLetInFurtherOn` and `APlayerThatMayHaveSkippedWhileTheGatewayWasAwayIsSavedOnlyAfterAMinute` in src/client/gateway/hls/viewing_test.cpp.
`ExpectedToFailAPlayerThatHasSkippedWhileTheGatewayWasAwayIsTold` is beside them.
