# HLS gave another film that had taken the name

Found by a model, as an independent tester of 2.0.0. A second tester met the wrong time after a replacement too, and another film's pictures after a swap of names.

**Cause.** A viewing's URLs held only the title's name, which was looked up afresh when it began again.

**Fix.** The URLs carry a [pass](a-pass-for-a-viewing.md), and the viewing begins again by the title's id.

**Cost.** None.

**Test.** `test_hls_goes_on_with_its_own_film_through_a_replacement_a_rename_and_a_restart` in tests/test_viewings.py.
