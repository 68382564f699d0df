# An RTSP player that connected again was refused its film

**Found by:** A model, as an independent tester of the clients.

**How it showed.** The gateway was killed. Its players got 404 if the title had been retired or renamed meanwhile, and 403 if their token had expired.

**Cause.** The gateway looked the name up among the titles on offer, and so never asked a node, which lets a [rebooted box](bug-rebooted-box-refused-after-retire.md) finish.

**Fix.** It finds a retired title too, and leaves the refusal to the node.

**Still open.** A rename, a replacement and an expiry. HLS and the page carry a [pass](a-pass-for-a-viewing.md), but an RTSP player brings back only the URL that it was first given, and the gateway that knew more is dead. No cure was tried.

**Cost.** `DESCRIBE` gives a retired title's length to a token that allows the title.

**Test.** `test_an_rtsp_player_that_connects_again_goes_on` in tests/test_viewings.py. Its case of a rename is expected to fail.
