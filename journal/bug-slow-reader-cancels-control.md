# The pause for a slow reader cancelled the viewer's control

Found by a model, as an independent tester of 2.0.0.

**How it showed.** Two skips of 60 s moved the film by 60 s.

**Cause.** `SetTop::hold` pressed pause, which replaces a command that waits.

**Fix.** The hold is put off while a command waits.

**Cost.** None that is known.

**Test.** `test_the_pause_for_a_slow_reader_cancels_no_skip`.
