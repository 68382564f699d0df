# A pause in mpv, by UDP, saved and skipped film that nobody saw

**Found by:** A model, as an independent tester of the clients. mpv uses TCP unless it is told otherwise, and TCP held.

**How it showed.** mpv was paused at 10 s for 45 s. If it then quit, 56 s was saved. If it played on, it skipped 38 s with no word.

GStreamer was saved 26 s late in the same way, when a firewall began to drop its datagrams.

**Cause.** mpv sends no `PAUSE`. It stops reading, and its host drops the datagrams but still answers on the control connection. Any request, `TEARDOWN` too, counted as a receipt for all that had been sent.

**Fix.** A request is no receipt once a player's RTCP reports have stopped, which is after four times as many packets as lay between its last two.

**Still open.** The skip, and the record's `watched_s`. These cures were thought through, and none was built:

| Cure | Why not |
|---|---|
| Pause the film when reports stop | FFmpeg reports only after 280 KB more, so it [may never ask again](what-a-distant-player-has-seen.md). Its socket has overflowed by then, so a shorter skip remains |
| Send again from the last report | RTP has no way to take back the film that the player did get after it |
| Refuse UDP to mpv | It has been told to use nothing else |

**Cost.** A player whose reports are very uneven may be saved one report early.

**Test.** `Receipts.ARequestVouchesForNothingOnceThePlayersReportsHaveStopped`. `test_mpv_by_udp_goes_on_from_where_it_paused` in tests/test_rtsp.py is expected to fail.

## mpv now gets no UDP

The third cure was built after all, since a refusal that says "ask for TCP" is better than film lost with no word. With `--rtsp-transport=lavf`, mpv asks for UDP, gets 461, and goes on by TCP.
`test_mpv_that_asks_for_udp_gets_tcp_and_goes_on_from_where_it_paused` replaces the expected failure. The cost is that an mpv which is held to UDP does not play.
