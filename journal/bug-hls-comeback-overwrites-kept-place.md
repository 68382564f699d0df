# An HLS viewing that came back was taken for a seek

Found by a model, as an independent tester of the fixes to the gateway, in the round that brought it in. A player that had started at 0 unasked replaced 201 s with 11 s after a restart of the gateway.

**Cause.** Any first request past the film's start counted as the viewer's choice.

**Fix.** It counts only if the viewing has just served the master playlist.

**Cost.** A rewind that is itself the first request after a break leaves the later place until the next seek.

**Test.** `APlayerThatComesBackShortOfTheSavedPlaceHasNotChosenAnother` in src/client/gateway/hls/viewing_test.cpp.
