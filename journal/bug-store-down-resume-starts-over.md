# With the store down, a resume started at 0 and lost the place

Found by a model, as an independent tester of 2.0.0. HLS and RTSP played from 0 with no word, and overwrote a place of 121 s when the store was back.

**Cause.** Both turned the box's refusal into an opening at frame 0.

**Fix.** They answer 503 with its words. An HLS viewing that begins again waits 3 s for the store, and then opens at the segment that was asked for, sparing a later place.

**Cost.** No resume over HLS or RTSP while the store is down.

**Test.** `test_with_the_store_down_a_resume_is_refused_and_a_start_is_served` in tests/test_viewings.py.
