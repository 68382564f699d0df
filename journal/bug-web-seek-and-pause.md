# After a seek and Pause, the picture and the saves disagreed

Found by a model, as an independent tester of 2.0.0. The picture was at 2:01, and 0:48 was saved.

**Cause.** The pause dropped the target's pictures before one was shown. If it overtook the seek itself, the page went on waiting for that.

**Fix.** If the box pauses at a frame that is not on the screen, the page has it shown and pauses there. A pause ends the wait and redraws the bar.

**Cost.** None.

**Test.** `test_a_pause_that_overtakes_a_seeks_picture_shows_the_frame_that_it_saves` in tests/test_web_faults.py.
