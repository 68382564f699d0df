# A gateway that was starting denied its titles

Found by a model, as an independent tester of 2.0.0. For some 50 ms `SETUP` got 404.

**Cause.** An unread catalog looked like an empty one.

**Fix.** RTSP and the list answer 503 until it is read. HLS waits up to 3 s for it.

**Cost.** None.

**Test.** `test_a_gateway_that_is_starting_denies_no_title` in tests/test_viewings.py.
