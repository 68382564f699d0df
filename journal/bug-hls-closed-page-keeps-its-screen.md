# Another site's HLS player that had left still counted as a screen

**Found by:** A model, as an independent tester of 2.0.0.

**Cause.** Its browser keeps idle connections, which the gateway takes for a pause.

**Fix.** Film comes at the speed of play, so a player nearly always has a request waiting, which is given up when its page goes. A paused player gives up none. So 10 s after that, with no other request, the viewing ends.

**Still open.** A player whose buffer is full has no request waiting, and leaves no sign. Ending every quiet viewing would cure that, but a paused viewer would then come back as the household's newest screen, displace another, and could find the gateway full.
`test_a_player_that_leaves_with_a_full_buffer_frees_its_screen` is expected to fail.

**Cost.** None.

**Test.** `test_a_player_that_gives_up_a_request_has_left_though_a_connection_stays` in tests/test_viewings.py.
