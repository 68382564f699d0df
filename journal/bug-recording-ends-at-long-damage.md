# A recording ended at a long stretch of damage

**Found by:** A model, while it fixed the refusal of damaged masters.

**How it showed.** Read in the code: MPEG-TS with over 6 MB of damage in one place would be published only up to there.

**Cause.** The demuxer fails once for each 64 kB in which it finds no packet, and 100 failures in a row were taken for the end.

**Fix.** A failure counts only if the demuxer has not moved on.

**Cost.** None.

**Test.** `test_a_recording_goes_on_after_a_long_stretch_of_damage`.
