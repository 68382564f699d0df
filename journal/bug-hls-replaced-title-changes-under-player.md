# After a replacement, HLS gave the wrong part of the film

Found by a model, as an independent tester of 2.0.0. After a pause or a restart, frame 1319 was followed by frame 2200 of the new master, with status 200.

**Cause.** A viewing's URLs held only the title's name, which was looked up afresh when it began again. The old segment numbers were laid over the new timeline.

**Fix.** The URLs carry a [pass](a-pass-for-a-viewing.md), and the viewing begins again by the title's id.

**Cost.** URLs that a playlist handed out before this release answer 404.

**Test.** `test_hls_goes_on_with_its_own_film_through_a_replacement_a_rename_and_a_restart` in tests/test_viewings.py.
