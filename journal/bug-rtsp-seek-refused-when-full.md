# On a full cluster an RTSP jump stopped the picture, and then the session

Found by a model, as an independent tester of 2.0.0. Half of 12 players lost their seats after 20 s.

**Cause.** The session paused the box before each jump, and the connection gave every answer 20 s.

**Fix.** The old film flows until the new takes effect. Only time without an admission counts toward the deadline.

**Cost.** Later requests on that connection wait behind the `PLAY`, since answers go in order.

**Test.** `test_an_admitted_players_jump_waits_out_an_outage` in tests/test_viewings.py.
