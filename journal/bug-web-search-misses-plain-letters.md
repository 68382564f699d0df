# Search missed plain spellings

Found by a model, as an independent tester of 2.0.0. "lodz" did not find Łódź, nor "ocean's" Ocean’s.

**Cause.** Stripping marks does nothing for letters with a stroke, or for quotes.

**Fix.** A short table maps them.

**Cost.** None.

**Test.** `SearchTakesPlainLettersForStrokedOnesAndEitherApostrophe` in src/client/gateway/library_test.cpp.
