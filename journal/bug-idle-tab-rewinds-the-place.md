# An old tab reconnected and undid a newer place

Found by a model, as an independent tester of 2.0.0. Two testers met it. A paused tab displaced the screen that was being watched, and saved its own frame.

**Cause.** The page opened a new session whenever it lost one, and jumped to its frame.

**Fix.** A paused page waits for the viewer. A playing one that has been cut off for over 10 s first reads the saved place, and pauses if that is not its own. It does not look after a shorter break, or two screens on one film would stop each other at every restart.

**Cost.** None.

**Test.** `test_a_paused_tab_waits_for_its_viewer_before_it_connects_again` and `test_a_playing_tab_that_was_cut_off_gives_way_to_another_screen` in tests/test_web_faults.py.
