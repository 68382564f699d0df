# After a gateway's crash, an HLS player was saved at the end of its buffer

Found by a model, as an independent tester of the fixes to the gateway. A player with no CMCD held 80 s when the gateway was killed, 8 s after a save. Its viewer stopped at 34 s, and the saved place was 111 s.

**Cause.** A player that came back asking for more than a full buffer beyond its saved place was taken to have sought there. But that place is up to 10 s stale, and more if saves were failing.

**Fix.** Such a player is taken to hold a full buffer, which gives the last place that the gateway is sure of. Allowing 10 s more was rejected, since nothing bounds how stale the place is.

**Cost.** If a long seek forward is itself the first request after a break, a player with no CMCD is saved early by up to a buffer (83 s at 6 Mbit/s, ten minutes at the lowest rates) until its next seek, and may not count as having finished. These figures are planned, not measured.

**Test.** `APlayerThatComesBackFarBeyondAStalePlaceIsNotSavedAtItsBuffersEnd` in src/client/gateway/hls/viewing_test.cpp.
