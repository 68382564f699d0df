# Two RTSP players displaced each other in turn

Found by a model, as an independent tester of 2.0.0. With one token and two `PLAY`s at once, neither had a picture for up to 20 s.

**Cause.** Any close under a `PLAY` was taken for the film's end, and the film was opened again.

**Fix.** Only the end reopens it. Otherwise the `PLAY` is answered 403, with the reason.

**Cost.** None.

**Test.** `test_two_rtsp_players_of_one_screen_do_not_displace_each_other_in_turn` in tests/test_viewings.py.
