# Tracks got wrong flags from their names

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** "Non-forced" was flagged as forced, and in MP4 no name set any flag.

**Cause.** Substrings were sought, and only in the tag `title`.

**Fix.** Whole words count, unless they are denied, in `title`, `name` or `handler_name`.

**Cost.** None.

**Test.** `test_a_name_flags_a_track_unless_it_denies_the_flag`.
