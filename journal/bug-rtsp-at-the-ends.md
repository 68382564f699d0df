# RTSP hung, or was wrong, at a film's end and behind a wait

**Found by:** Models, as testers, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `&start=live` had no answer once the programme was over | The wanted frame was corrected only for a live edition | It is at every admission | `test_an_rtsp_link_to_the_live_edge_opens_a_whole_film_at_its_beginning` |
| A player that had reached the end got 403 with an expired token | The pass was dropped at every close | Only when the grant ends | `test_an_rtsp_player_that_reached_the_end_keeps_its_grant` |
| A `PAUSE` waited for as long as the jump before it | Nothing was read while a `PLAY` was unanswered | The connection reads ahead, and a later control calls the `PLAY` off | `test_an_rtsp_pause_calls_off_a_play_that_waits` |
| A film whose last seconds were a gap was saved as finished | The 15 s allowed for late receipts hid a gap too | The film must also have been sent to its last moments | `test_an_rtsp_film_whose_ending_is_a_gap_stays_unfinished` |
| A `PAUSE` that was held up for 10 s moved the household back from a later place | A key counted from its arrival | A key within 3 s of the end of such an outage proves no viewer | `AKeyThatComesOutOfALongOutageProvesNoViewer` |

The page has the same fault when the gateway itself is frozen. That rule does not fit it, since a page is silent in any pause. Its keys would have to carry their age.
