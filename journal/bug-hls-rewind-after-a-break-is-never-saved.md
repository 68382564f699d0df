# After an HLS viewing began again, nothing behind the saved place was saved

**Found by:** A model, as an independent tester of the clients.

**How it showed.** The gateway restarted under a paused hls.js. Its viewer went back from frame 5130 to 1000 and watched to 1620, and the place stayed 5130.

**Cause.** A player that comes back short of the saved place [may have begun at 0 unasked](bug-hls-comeback-overwrites-kept-place.md), and the gateway had forgotten whether it had.

**Fix.** The viewing's URLs hold the place that was saved when it began. A player that began unasked has left that as it was, so any other place shows that it had not.
Even then nothing counts until it has surely played, since a paused player comes back by itself to fill its buffer. If the viewing began by `&start=`, only a player that sends CMCD is trusted so.

**Cost.** With no CMCD, such a rewind is saved only after one buffer's length of play.

**Test.** `ARewindAfterABreakIsSavedOnceThePlayerHasPlayed` and `APlayerThatComesBackInAPauseSavesNothingUntilItPlays` in src/client/gateway/hls/viewing_test.cpp.

**With no CMCD, too.** Such a player was at first saved as soon as it came back, and so replaced an earlier place of another screen, as a tester, a model, showed with a scripted player.
It now waits as well, unless nobody has saved since its viewing began. For one buffer's length after a break, its place stays as it was.
The test is `APlayerWithNoReportsThatComesBackSavesNothingUntilItHasSurelyPlayed`.
