# An RTSP URL's audio track was checked against the wrong master

**Found by:** An engineer (a model), from a lead. After a replace, a URL with an open grant got 404 for `&audio=1` if only the new master had that track. If only the old one had it, the new one played with track 0, and nothing said so.

**Cause.** The track was checked at `DESCRIBE` and `SETUP`, against the grant's master. Only the `PLAY` says which master is meant.

**Fix.** Those two accept a track that either master has, and the `PLAY` gets 404 if its own lacks it.

**Test.** `test_an_rtsp_urls_audio_track_is_of_the_master_that_it_plays`. Both cases failed before.

## The length

`DESCRIBE` gave the new master's length to a player that then went on in the old one. The two kinds of player send the same `DESCRIBE`, so no one length is right, and the longer would be wrong for the commoner kind, which begins anew.

It now states only what is known: `npt=0-` if the URL's grant and its name mean masters of different lengths. The answer to the `PLAY` has the length.
A player that reads it only in the description has none for that viewing, which is the lesser harm: with too short a one it could not seek to the film's end.
That takes a URL whose last viewing had no `TEARDOWN`, within 12 hours of a replace or rename.

**Test.** `test_rtsp_describes_no_length_while_the_play_may_open_either_of_two_masters`. It replaces one that asked for the old master's length, which would be wrong for the other kind of player.
