# In ffplay, a skip within 12 s of a resume counted from the film's start

**Found by:** A model, as it mended [later skips](bug-rtsp-mpv-skip-after-resume.md).

**Cause.** FFmpeg sends the same request for a skip and for `-ss`, and only time told them apart. The 12 s allowed for 5 s of probing and a slow machine. That was a wrong guess: it probes for 22 frames (run).

**Fix.** After 36 frames the gateway sends the player an `OPTIONS`. With `-ss`, FFmpeg's `PAUSE` comes before its answer, however late it runs. Once it has answered in play, a seek is a skip.

**What did not work.** The gateway first took the answer for a malformed request, and hung up. The old test had a model of FFmpeg, and so the new one drives libavformat itself.

**Cost.** A skip in the first 0.6 s of ffplay's picture, or of over 65 s, is still counted from the film's start.

**Test.** `test_a_skip_counts_from_the_resumed_place_on_ffmpegs_clock` in tests/test_viewings.py.

**That broke `-ss` after a longer probe**, as with `-fpsprobesize 60`, which an independent tester, a model, found. FFmpeg answers while it probes, too.
But `-ss` is added to the first timestamp and a skip to a running clock. So in the first 12 s, a target that is a whole number of seconds from that timestamp is `-ss`. One early skip in 500 is taken for it (planned).

The same reading showed that FFmpeg's targets are timestamps, 0.2 s more than the film's time. With a key frame in between, `-ss 10` began two frames late. That is now taken off.

**Still open.** A fraction in `-ss` after such a probe. Its requests are those of a skip, byte for byte, and come at the same moment. No clock serves both: with the film's own, `-ss` counts from the resumed place, and a leap after the first frame would end `ffmpeg -t` at once.

We tried taking any target in the first 12 s for `-ss`, unless one of ffplay's keys, of 10 and 60 s, could lead there. `-ss 25.48` and `-ss 40.2` then began right, and `-ss 10.48` still did not.
But libavformat's skips of 5 and 30 s went to the film's start, and replaced a saved 1507 with 217 and 841 (run). A lost place is worse than a late start, so that was undone.

`test_ffmpeg_starts_where_it_is_told_after_a_long_probe` in tests/test_rtsp.py has both cases.
