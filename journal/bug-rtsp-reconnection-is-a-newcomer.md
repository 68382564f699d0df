# An RTSP player that connected again was refused its film

**Found by:** A model, as an independent tester of the clients.

**How it showed.** The gateway was killed. Its players got 404 if the title had been retired or renamed meanwhile, and 403 if their token had expired.

**Cause.** The gateway looked the name up among the titles on offer, and so never asked a node, which lets a [rebooted box](bug-rebooted-box-refused-after-retire.md) finish.

**Fix.** It finds a retired title too, and leaves the refusal to the node.

That left a rename, a replacement and an expiry. HLS and the page carry a [pass](a-pass-for-a-viewing.md), but an RTSP player brings back only the URL that it was first given.
That URL names the gateway, so the gateway now keeps the pass, in its folder, for as long as the viewing is open. What it finds there at its start is good until the player has come back and left, or for the pass's 12 hours.

At first a pass also held its URL to a title that the token no longer opened, though a new film had the name. A tester found that, and such a pass is now passed over.

| Other option | Why not |
|---|---|
| Look a title up by its former names | It opens them to newcomers, picks the wrong film once a name is used again, and does nothing for an expiry |
| Redirect to a URL with the pass | A player that is started again begins from the first URL |
| Keep the pass whenever a connection breaks | A player that is killed looks the same, and would be held to an old master for 12 hours |

**Cost.** `DESCRIBE` gives a retired title's length to a token that allows the title. A thread of its own rewrites a file of about 100 bytes a viewer as RTSP viewings begin and end, and rests for 10 µs a byte (planned).
A viewing that began a moment before a crash may not be in it. After a restart, an FFmpeg that has to fall back from UDP to TCP uses up its pass on the first try.

**Test.** `test_an_rtsp_player_that_connects_again_goes_on` and `test_an_rtsp_viewing_outlasts_a_restart…` in tests/test_viewings.py.
