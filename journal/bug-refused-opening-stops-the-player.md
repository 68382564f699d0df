# A refused opening stopped the screen's film

Found by a model, as an independent tester of 2.0.0. Two testers met it (the other script was `refused-opening-stops-the-film`). A mistyped title ended the film that was playing.

**Cause.** The gateway stopped a screen's other boxes before the new one had asked for anything.

**Fix.** It stops them at the admission. Only an older opening that is itself still unanswered is stopped at once, or the two would replace each other at the node.

**Cost.** A second player resumes from the first one's last periodic save.

**Test.** `test_a_refused_opening_stops_nobody_and_an_admitted_one_is_on_record_as_displacing` in tests/test_viewings.py.
