# Sound that was mixed down clipped

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** 5.1 at -6 dB in each channel peaked at +1.6 dB in its stereo twin.

**Cause.** FFmpeg's resampler does not scale a mix of floating-point samples.

**Fix.** A limiter follows any mix to fewer channels. To scale the whole mix instead would make speech 8 dB quieter than in other films.

**Cost.** The loudest peaks are compressed.

**Test.** `test_channels_that_are_mixed_do_not_clip` and `test_channels_that_are_mixed_stay_in_step`.
