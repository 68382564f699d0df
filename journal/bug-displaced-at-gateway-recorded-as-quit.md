# A displaced player was recorded as having quit

Found by a model, as an independent tester of 2.0.0. It was told the truth, and its record was not.

**Cause.** The gateway pressed quit, and changed only the words.

**Fix.** It closes the box with the reason.

**Cost.** None.

**Test.** `test_a_refused_opening_stops_nobody_and_an_admitted_one_is_on_record_as_displacing` in tests/test_viewings.py.
