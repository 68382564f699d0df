# An HLS player stayed blocked after unblock

Found by a model, as an independent tester of 2.0.0. It did for as long as it kept asking.

**Cause.** A stopped viewing gave its last word for good.

**Fix.** After 5 s, one that was stopped for its rights asks the cluster again. A displaced one does not, or it would displace the newer player.

**Cost.** None.

**Test.** `APlayerThatWasBlockedIsAdmittedAgainIfTheClusterAgrees` in src/client/gateway/hls/viewing_test.cpp.
