# Leads about the gateway and its players

A model followed these up. The runs were on three busy cores.

| Lead | Outcome |
|---|---|
| Shaka Player has no subtitles by `cmaf.m3u8` in a film of 4 s | It fetches the right cue. By its source, `TextEngine.appendBuffer` defers text until it has a timestamp offset. That seems to come only with a later video segment, and in so short a film none follows. Its own default offset is filed under discontinuity -1, so a model gave the subtitles' playlist that number. The test failed as before |
| Shaka's rewind was unconfirmed | It works by DASH and by `cmaf.m3u8`: 27 s back in 8 s, in order. But after `cancelTrickPlay` it showed only the key frames that it held, and by DASH it made no request in 15 s. That was not tried against a plain web server |
| dash.js never ends a growing title after a gateway's restart | It had used up its tries for the manifest. With `retryAttempts.MPD` the tester's script ends cleanly, and the manual now says so |
| `tests/narrowing-line` had been eased to accept the middle rendition, in 110 s | It asks for the top one in 90 s again, and fails. Its picture stays at 360p, with the same rates. Film comes at the speed of play, which a player takes for a slow line |
| A node that lacks one rendition would leave out its key, and the box would ignore every switch | By reading, `Film::titles` makes an edition's titles from one record, so a node has all or none |
| Silent connections delay a node's `/health` | They do, since each holds one of four threads for a second. More threads would only move the limit. It has a test that is expected to fail |
| RTSP with no `TEARDOWN` keeps an old edition | By reading, it does: the gateway knows a player only by its URL, so it cannot tell a new viewing from one that reconnects. The film is whole, and of one edition |
