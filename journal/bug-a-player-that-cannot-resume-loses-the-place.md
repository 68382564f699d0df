# A player that could not resume replaced a later place

Known from the design, and widened by a model as an independent tester. VLC and FFmpeg on HLS, and most RTSP players, start at 0 unasked. After 30 s they overwrote the saved place. A paused hls.js was also saved 20 s late.

**Cause.** The later place was spared only for those 30 s. A paused player was taken to hold 60 s, where hls.js holds 60 MB.

**Fix.** The later place stays until the viewer seeks, rewinds or passes it. The depth follows from the bit rate that the playlist names.

**Still open.** With no CMCD, a player that fills its buffer in a pause sends exactly the requests of one that plays. The only place that is sure is where it began, and saving only that would end resuming for FFmpeg and VLC. `test_an_hls_player_that_is_closed_in_a_pause_is_saved_where_it_paused` is expected to fail.

**Cost.** A paused player with a smaller buffer resumes earlier than before.

**Test.** `test_a_player_that_cannot_resume_leaves_a_later_place_however_long_it_plays` in tests/test_viewings.py.
