# An HLS player that went straight on to the next episode left the last unfinished

**Found by:** A model, as an independent tester of the clients.

**How it showed.** hls.js played a film to its end and loaded another. The first stayed at frame 864 of 1000, and its record said `displaced`.

**Cause.** Only a player's leaving was judged as an end, and the new admission closed its box before that was noticed.

**Fix.** The viewing tells its slot while it is in its last moments, and a box that gives way then is closed as finished.

**Cost.** None.

**Test.** `test_an_hls_player_that_goes_straight_on_to_another_film_has_finished_the_first` in tests/test_viewings.py.
