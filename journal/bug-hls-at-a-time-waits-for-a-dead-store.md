# HLS with a start waited for a dead store

Found by a model, as an independent tester of 2.0.0. It took 15 s, where RTSP took 1.

**Cause.** The viewing always resumed first, and jumped afterwards.

**Fix.** It opens at the frame that the URL names, by the catalog's timeline.

**Cost.** It saves a jump.

**Test.** `test_with_the_store_down_a_resume_is_refused_and_a_start_is_served` in tests/test_viewings.py.
