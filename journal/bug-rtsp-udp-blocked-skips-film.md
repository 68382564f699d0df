# RTSP saved film of which no packet arrived

Found by a model, as an independent tester of 2.0.0. Behind a firewall that dropped UDP, the place moved on 23 s and the time was recorded.

**Cause.** The host's answers on the control connection counted as receipts for datagrams.

**Fix.** FFmpeg sends an empty RTCP report before it plays. A player that does so has had nothing until it reports a packet. A cable box with no RTCP is still judged by its host, for there is nothing else.

**Cost.** FFmpeg reports by the bytes that it has had, so a very short viewing over UDP saves no place.

**Test.** `APlayerThatSpeaksRtcpHasHadNoDatagramUntilItReportsOne` in src/client/gateway/rtsp/receipts_test.cpp.
