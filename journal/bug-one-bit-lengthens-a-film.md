# One wrong bit made a film of 30 s last 191 s

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** One fragment of an MP4's sound had a wrong time, and the last picture was held until then. Other bits made a clip of 2 s last 12 hours.

**Cause.** Only up to 64 frames could be strays, and one timestamp of a fragment times more. In the first or last fragment, the clock has no line to come back to.

**Fix.** `mend_long_excursion` moves a run of any length after which the clock comes back. `mend_far_ends` moves the start or end of one track that lies beyond the others by over a minute, and by more than their length.

**What did not work.** The first version forgot the first fragment.

**Cost.** FFmpeg drops the fragment after the stray one, as old, so that stretch is silent or still, and is listed. A wrong time in the last fragment that is less far out still lengthens the film, since it cannot be told from a pause.

**Test.** `test_one_wrong_bit_in_a_fragments_time_does_not_lengthen_the_film`.
