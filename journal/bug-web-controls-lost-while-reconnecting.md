# While the page reconnected, skips did not add up and a pause was dropped

**Found by:** A model, as an independent tester of the clients.

**Cause.** The page kept only the last control, and took every toggle for Play.

**Fix.** A skip moves the frame at which it will open. Once it has shown a picture, a toggle is a pause.

**Cost.** None.

**Test.** `test_skips_and_a_pause_outlast_a_lost_connection` in tests/test_web_faults.py.
