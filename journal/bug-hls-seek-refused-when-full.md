# On a full cluster an HLS jump got 503

Found by a model, as an independent tester of 2.0.0. 10 of 12 admitted players did, after 30 s.

**Cause.** One deadline served for openings and for admitted viewers.

**Fix.** Only an opening has one. At an error FFmpeg skips the segment and VLC stops, so waiting is better in an outage too.

**Cost.** None.

**Test.** `test_an_admitted_players_jump_waits_out_an_outage` in tests/test_viewings.py.
