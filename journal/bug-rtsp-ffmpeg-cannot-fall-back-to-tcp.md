# FFmpeg could not fall back to TCP

Found by a model, as an independent tester of 2.0.0. It got "455 one film a connection".

**Cause.** It sets up again on the same connection, with no session id.

**Fix.** Such a `SETUP` ends the old session and begins another.

**Cost.** None.

**Test.** `test_a_refused_first_play_and_a_second_setup_leave_the_place_alone` in tests/test_viewings.py.
