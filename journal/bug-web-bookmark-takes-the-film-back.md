# A bookmark on a displaced tab took the film back

Found by a model, as an independent tester of 2.0.0. The other tab was stopped, and its place lost.

**Cause.** A bookmark needs a session, so the page opened one.

**Fix.** It says that the bookmark was not saved, and asks for Play first.

**Cost.** None.

**Test.** `test_a_bookmark_on_a_displaced_tab_does_not_take_the_film_back` in tests/test_web_faults.py.
