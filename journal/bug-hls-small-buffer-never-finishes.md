# After one pause, an HLS player with a small buffer never finished

**Found by:** A model, as an independent tester of the clients.

**How it showed.** `mpv --cache=no` paused for 20 s and played to the end. The film stayed in "continue watching".

**Cause.** A player that goes quiet is taken to have filled the largest buffer that it might have, and only 45 s of that were forgiven.

**Fix.** One that hangs up within 8 s of its last segment has finished.

**Cost.** So has one with a large buffer and no CMCD that happens to be closed in those 8 s.

**Test.** `APlayerThatHeldLittleInItsPauseHasFinishedIfItEndsWithTheFilm` in src/client/gateway/hls/viewing_test.cpp.
