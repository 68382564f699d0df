# In full screen a gap went untold

Found by a model, as an independent tester of 2.0.0. The film jumped 5 s, and the only word was "Buffering".

**Cause.** Gaps were only in the list beside the picture.

**Fix.** The label on the picture says so for 5 s.

**Cost.** None.

**Test.** `test_a_gap_is_told_on_the_picture_itself` in tests/test_web_faults.py.
