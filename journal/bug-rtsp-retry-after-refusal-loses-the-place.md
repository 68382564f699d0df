# A repeated first PLAY lost the place

Found by a model, as an independent tester of 2.0.0. After a refusal, the same `PLAY` from 0 replaced 121 s with 3 s.

**Cause.** The refused one counted as the first, so the repeat counted as a seek.

**Fix.** A `PLAY` is the first until one has been admitted.

**Cost.** None.

**Test.** `test_a_refused_first_play_and_a_second_setup_leave_the_place_alone` in tests/test_viewings.py.
