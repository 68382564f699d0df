# A film seen to its end over HLS stayed unfinished

Found by a model, as an independent tester of 2.0.0. With CMCD and one pause, a film of 60 s was left at 37 s.

**Cause.** The last report comes with the last request, and the box closed then.

**Fix.** A player that has fetched the last segment, and stays for as long as what it held, has finished, unless its reports showed a pause.

**Cost.** A viewer who pauses after the last request, and stays, is taken to have finished. Nothing tells the gateway otherwise.

**Test.** `APlayerHasFinishedOnceItHasStayedForAsLongAsWhatItHeld` in src/client/gateway/hls/viewing_test.cpp.
