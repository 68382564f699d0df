# Closing a finished HLS player erased a later place

Found by a model, as an independent tester of the fixes to the gateway, in the round that brought it in. Another screen had saved 40 s meanwhile, and the place became 0.

**Cause.** The session now lasts until the player leaves, and its close dated the finish anew.

**Fix.** A finish that has been named keeps its date.

**Cost.** None.

**Test.** `ClosingAFinishedFilmKeepsTheDateOfItsFinish` in src/client/box/owner_test.cpp.
