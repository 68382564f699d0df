# An RTSP URL's audio track was checked against the wrong master

**Found by:** An engineer (a model), from a lead. After a replace, a URL with an open grant got 404 for `&audio=1` if only the new master had that track. If only the old one had it, the new one played with track 0, and nothing said so.

**Cause.** The track was checked at `DESCRIBE` and `SETUP`, against the grant's master. Only the `PLAY` says which master is meant.

**Fix.** Those two accept a track that either master has, and the `PLAY` gets 404 if its own lacks it.

**Test.** `test_an_rtsp_urls_audio_track_is_of_the_master_that_it_plays`. Both cases failed before.

## Still open: the length

`DESCRIBE` gives the new master's length to a player that then goes on in the old one. The answer to its `PLAY` has the right length.
The two kinds of player send the same `DESCRIBE`, so no one length is right. The longer of the two would be wrong for the commoner kind, which begins anew.
With no length, both kinds would look live to a player that reads it only there. Neither was built.
`test_rtsp_describes_the_master_that_its_player_goes_on_in` is expected to fail.
