# A reconnection before the first picture erased the place

Found by a model, as an independent tester of 2.0.0. The page played from 0, and 0 was saved.

**Cause.** Its frame was 0 until a picture had been shown.

**Fix.** The frame is unknown until the box names one, at the admission or an effect.

**Cost.** None.

**Test.** `test_a_connection_that_is_lost_before_the_first_picture_keeps_the_place` in tests/test_web_faults.py.
