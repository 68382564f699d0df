# Over RTSP, FFmpeg did not show a film's last frames

**Found by:** A model, as an independent tester of 2.0.0.

**Cause.** A picture's packet has no length, so FFmpeg holds it until another begins. By UDP it also reads the port for RTCP first, so the `BYE` overtook one more.

**Fix.** The film ends with a packet that holds only H.264's end of sequence. By UDP the `BYE` follows a second later.

**Cost.** By UDP the player ends a second later.

**Test.** `test_players_show_every_frame_of_ingests_own_encoding` in tests/test_gateway.py, by both transports.
