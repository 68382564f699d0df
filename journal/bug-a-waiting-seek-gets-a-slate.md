# On a full node, a short seek back got a slate for film that was whole

**Found by:** A model, as tester, with 35 DASH clients on a node of 12 streams and no fault. 65 of 70 seeks back by one segment got FILM MISSING, and 63 of 70 on 4.0.0.

**Cause.** Any block that came soon after a jump's target was taken to show that the node had passed the target over. While a jump waits its turn, such blocks come from the old place.
[An earlier cure](bug-hls-waiting-jump-is-a-slate.md) allowed for that only once.

**Fix.** That of [a run of lost blocks](bug-a-run-of-lost-blocks-hangs-a-player.md): only the time after a node's grant counts. The tester's script then gave 0 of 70.

**Test.** `HlsViewing.FilmThatKeepsComingFromTheOldPlace*`. It was written after the fix, and not run on the old code.
