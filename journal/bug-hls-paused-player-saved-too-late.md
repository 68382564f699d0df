# An HLS player with no CMCD was saved at film that it had only buffered

**Found by:** A model, as it designed HLS, and again as an independent tester of 2.0.0.

**How it showed.** hls.js was paused at 53.1 s, and closed once it held 8 s more. It was saved at 55.5 s. After a pause of 40 s it was saved 50 s late.

**Cause.** The place ran on by the clock. A paused player fetches exactly as one that plays, until its buffer is full, so no rule can be right for both.

**Fix.** The place is the earliest that is possible: where the player began, or what it has fetched less what it can hold. The clock now only judges whether it has finished.
One bound for all would have ended resuming for FFmpeg, so the bound follows `User-Agent`. From a static server, ffplay stayed 3.4 s ahead of its picture, VLC 32.5 s, and mpv took all 400 s (run).
The gateway's own page reports its place every 2 s.

Three more cases had the same cause, and follow the same rule now:

- A seek into film that the player holds asks for the segment after that film, and was saved there.
- A viewing that was blocked and then unblocked still counted as having just read its master playlist, so the end of its buffer was taken for a seek.
- A long seek as the first request after a break was "saved early". It still is, but by no more than any other play.

**What did not work.** I looked for a request that only a playing player makes. Sound, subtitles and keys are all fetched by the length of the buffer.
Filling the buffer at once would make each later request a proof of play, but film comes at the speed of play.

**Still open, and no server can cure it.** Take two viewers who open a film together. One plays, and the other pauses at once. Film comes at the speed of play, so until a buffer is full their requests are the same, and come at the same times.
If both then leave, any rule saves them alike: the one early or the other late, by up to a buffer. If the film ends within that buffer, any rule finishes both or neither, and neither would leave every such film unfinished.
Steering's requests tell only that a player is there. Sending a whole buffer at once would tell the two apart, and would cost every start 82 s of film on a stream of its own.
A player that is set to hold more than its default can be saved late by the difference.

**Cost.** With no CMCD a resume is early by up to 6 s in FFmpeg, 35 s in VLC, 82 s in a browser at 6 Mbit/s, and 160 MiB of film in mpv. It used to be about 3 s.
A viewing takes 8 more bytes for each second of its film. These figures are planned.

**Test.** `test_an_hls_player_that_is_closed_in_a_pause_is_saved_where_it_paused` in tests/test_viewings.py, and `test_a_page_that_is_closed_in_play_frees_its_screen_and_is_saved_no_later` in tests/test_hls.py.
`APlayerWithNoReports*` and `APlayerThatIsUnblockedIsNotSavedAtItsBuffersEnd` in src/client/gateway/hls/viewing_test.cpp.
