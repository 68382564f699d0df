# A skip over RTSP lost the saved place

Found by a model, as an independent tester of 2.0.0. With 4:01 saved, one press of an arrow in mpv saved 1:17.

**Cause.** The tester took mpv to have resumed, as FFmpeg does. It had not: it calls itself `libmpv`, and had started at 0 with the later place spared. Its skip then counted as choosing a place. The fault that the tester described is real for FFmpeg's own players, which resume on a clock from 0 and count a skip from that.

**Fix.** A skip forward of up to 65 s from a start that nobody chose is no choice. For FFmpeg, the first seek that comes after 12 s of film and within 65 s of its clock is counted from the resumed place. Its clock is the film's from then on.

Sending FFmpeg the film's own clock would make skips right and `-ss` wrong. Only time tells the two apart, so a skip in ffplay's first 12 s still goes to the film's start.

**Cost.** None.

**Test.** `test_a_skip_counts_from_the_resumed_place_on_ffmpegs_clock` in tests/test_viewings.py.
