# With B-frames, the page skipped two frames after its gateway had stood still

**Found by:** A model, as an independent tester of 2.0.0, who saw it once.

**How it showed.** After a freeze of 3 s, frame 39 was followed by 42. It happens every time.

**Cause.** The last two frames wait for pictures that come with later ones. The page emptied its decoder at every effect, though the box's own play goes on behind what the decoder holds.

**Fix.** The notice says that the play is `automatic`, and neither the page nor its feed starts afresh for that.

**Cost.** None.

**Test.** `test_the_page_skips_no_frame_after_the_gateway_has_stood_still` in tests/test_languages.py.
