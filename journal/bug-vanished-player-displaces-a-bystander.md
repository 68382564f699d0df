# A vanished player kept its screen

Found by a model, as an independent tester of 2.0.0. 45 s after it lost its power, a third screen displaced the television.

**Cause.** The gateway waited for TCP: two minutes on an idle connection, and a quarter of an hour with film unacknowledged.

**Fix.** The page is pinged after 10 s, and idle connections are probed as soon. A connection whose host has been asked in vain for 30 s is closed.

`TCP_USER_TIMEOUT` would be one line, but it also closes a paused player whose window is shut.

**Cost.** An RTSP session no longer outlasts 30 s without its host. Within those 30 s a bystander can still be displaced.

**Test.** `test_a_player_that_vanishes_frees_its_screen` in tests/test_viewings.py.
