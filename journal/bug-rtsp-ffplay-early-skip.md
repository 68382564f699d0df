# In ffplay, a skip within 12 s of a resume counted from the film's start

**Found by:** A model, as it mended [later skips](bug-rtsp-mpv-skip-after-resume.md).

**Cause.** FFmpeg sends the same request for a skip and for `-ss`, and only time told them apart. The 12 s allowed for 5 s of probing and a slow machine. That was a wrong guess: it probes for 22 frames (run).

**Fix.** After 36 frames the gateway sends the player an `OPTIONS`. With `-ss`, FFmpeg's `PAUSE` comes before its answer, however late it runs. Once it has answered in play, a seek is a skip.

**What did not work.** The gateway first took the answer for a malformed request, and hung up. The old test had a model of FFmpeg, and so the new one drives libavformat itself.

**Cost.** A skip in the first 0.6 s of ffplay's picture, or of over 65 s, is still counted from the film's start.

**Test.** `test_a_skip_counts_from_the_resumed_place_on_ffmpegs_clock` in tests/test_viewings.py.

**Still open.** An independent tester, a model, found that this fix takes `-ss` for a skip when FFmpeg is told to probe for longer, as by `-fpsprobesize 60`.
