# A player that could not resume replaced a later place

Known from the design, and widened by a model as an independent tester. VLC and FFmpeg on HLS, and most RTSP players, start at 0 unasked. After 30 s they overwrote the saved place. A paused hls.js was also saved 20 s late.

**Cause.** The later place was spared only for those 30 s. A paused player was taken to hold 60 s, where hls.js holds 60 MB.

**Fix.** The later place stays until the viewer seeks, rewinds or passes it. The depth follows from the bit rate that the playlist names.

A player that was closed in a pause was [still saved too late](bug-hls-paused-player-saved-too-late.md).

**Cost.** A paused player with a smaller buffer resumes earlier than before.

**Test.** `test_a_player_that_cannot_resume_leaves_a_later_place_however_long_it_plays` in tests/test_viewings.py.
