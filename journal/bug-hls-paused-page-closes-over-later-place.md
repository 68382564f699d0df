# Closing a paused plain player undid a later place

Found by a model, as an independent tester of the fixes to the gateway, in the round that brought it in. A tab that was paused at 9 s was closed after another screen had saved 80 s, and the place became 9 s.

**Cause.** The page says where it was when it leaves, and that place was dated by the leaving.

**Fix.** It takes the date of the estimate that it corrects.

**Cost.** None. While a paused player still fills its buffer, the estimate itself moves, and so can still outrank another screen.

**Test.** `LeavingAfterALongPauseIsNoLaterAct` in src/client/gateway/hls/viewing_test.cpp.
