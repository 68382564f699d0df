# Another site's HLS player that had left still counted as a screen

**Found by:** A model, as an independent tester of 2.0.0.

**Cause.** Its browser keeps idle connections, which the gateway takes for a pause.

**Fix.** Film comes at the speed of play, so a player nearly always has a request waiting, which is given up when its page goes. A paused player gives up none. So 10 s after that, with no other request, the viewing ends.

**With a full buffer** a player has no request waiting, and leaves no sign. Ending every quiet viewing would cure that, but a paused viewer would then come back as the household's newest screen, displace another, and could find the gateway full.
So the playlist asks for content steering, with one pathway. hls.js then reads a small manifest every 4 s, even in a pause, and 20 s after the last it has gone.
The test is `test_a_page_with_a_full_buffer_keeps_its_screen_until_it_is_closed` in tests/test_hls.py.

**Still open.** A player that ignores steering, as Chromium's own does on another site's page. Its paused and its closed page send the same, which is nothing.
Since [one session class](one-session-for-every-player.md), such a page keeps its session but stops no other screen.

**Cost.** One more request every 4 s from such a player. A paused tab that its browser freezes loses its viewing after 20 s, and begins it again when it plays.

**Test.** `test_a_player_that_gives_up_a_request_has_left_though_a_connection_stays` in tests/test_viewings.py.
