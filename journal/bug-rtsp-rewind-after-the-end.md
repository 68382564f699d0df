# An RTSP rewind after the end started the film over

Found by a model, as an independent tester of 2.0.0. It played forward from frame 0.

**Cause.** The session resumed from the store, where the end had saved 0.

**Fix.** A backward scan opens at the last picture.

**Cost.** None.

**Test.** `test_rtsp_rewinds_from_the_end` in tests/test_viewings.py.
