# Cached film was in no record

Found by a model, as an independent tester of 2.0.0. A film of 96 s, fetched in runs, was recorded as 11 s.

**Cause.** The record counted the box's clock, and the gateway serves up to 6 s beyond each jump.

**Fix.** The gateway tells its box how much it has delivered, and the record counts that.

**Cost.** One more task between threads for each segment.

**Test.** `test_an_hls_record_counts_what_was_given_and_says_that_the_film_was_finished` in tests/test_viewings.py.
