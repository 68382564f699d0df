# Four small faults of the gateway

**Found by:** A model, as an independent tester of 2.0.0, and models that read the manual.

| Fault | Cause | State | Test |
|---|---|---|---|
| `HEAD` left a body on a kept connection | Its refusal has one | Fixed: the connection is closed | `test_a_head_request_leaves_nothing_on_a_kept_connection` |
| Over RTSP, FFmpeg does not show the last frame | Probably that nothing follows it | Reproduced; no cure was tried | `test_players_show_every_frame_of_ingests_own_encoding` |
| With B-frames, hls.js's clock is two frames ahead | It counts from the first decoding | Open. A shorter first segment in the playlist could not help a start at 0, and was not tried | `test_with_b_frames_the_clock_of_hls_js_is_the_films` |
| A change of keys cuts off RTSP players | A gateway reads its keys only at its start | Open; no cure was tried | `test_an_rtsp_player_outlasts_the_restart_that_a_change_of_keys_needs` |
