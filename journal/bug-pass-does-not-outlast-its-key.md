# A paused HLS viewer could not finish a replaced film after a change of key

**Found by:** A model, as an independent tester. It is open.

**How it shows.** An HLS viewer pauses, and the film is replaced or retired. The operator changes the cluster key by the manual's four steps. The next segment gets 404. With the same restarts and no new key, it plays.

**Cause.** The pass in the player's URLs is signed by the old key alone, and a player never reads its playlist again. Once that key is dropped the pass proves nothing, so the viewer is a newcomer.

**Why it stays.** A key is dropped because it may have leaked, so whatever only it has signed must stop working. The gateway could write down every HLS pass that it has seen, as it does RTSP's, but a player may come back to any gateway. A pass lasts 12 hours, so an operator who can wait so long before dropping the key harms nobody.

**Test.** `Pass.ExpectedToFailOutlastsAChangeOfTheClusterKey`.
