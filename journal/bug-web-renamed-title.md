# A reconnection ended a renamed or retired film

Found by a model, as an independent tester of 2.0.0. The page said "no such title".

**Cause.** It opened the film again by name.

**Fix.** It keeps a [pass](a-pass-for-a-viewing.md).

**Cost.** None.

**Test.** `test_a_renamed_film_goes_on_after_a_reconnection` in tests/test_web_faults.py.
