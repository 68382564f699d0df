# A player with CMCD that started late never counted for the household

**Found by:** A model, as tester. hls.js read its master playlist, and played 15 s later, to frame 908. Another screen resumed at frame 3.

**Cause.** A first request says that the buffer is empty. The time since the playlist was taken for an outage, so all that followed was unattended.

**Fix.** The picture's time begins with the first request for it.

**Test.** `HlsViewing.APlayerWithCmcdThatStartsLongAfterItsManifestIsAttended`.

**Still open.** The same tester restarted the gateway under a paused Shaka Player, and then sought. That request has an empty buffer at a new place, as has that of a player which ran dry and goes on by itself.
To take it for a key would let that one undo another screen's place, so no cure was built (`HlsViewing.ExpectedToFail*`).
