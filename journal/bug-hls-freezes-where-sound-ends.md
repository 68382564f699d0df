# HLS froze where the sound ended

Found by a model, as an independent tester of 2.0.0. With silent credits, hls.js, Chromium and mpv stopped.

**Cause.** Later segments named a stream of sound and carried none, and players wait for it.

**Fix.** Packaging fills each track with silence to its block's end. The frames lie on a grid from the film's start, so blocks agree on times and counters in whatever order they are packaged. It serves films that are already stored.

**Cost.** One test of a flag for each packet that is packaged. The silence has the sample rate of the title's blocks that the gateway has seen, or 48 kHz if it has seen no sound of that track yet.

**Test.** `test_hls_has_silence_where_the_sound_has_ended` in tests/test_viewings.py.
