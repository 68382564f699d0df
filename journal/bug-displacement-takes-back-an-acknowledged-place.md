# A displacement took back an acknowledged place

Found by a model, as an independent tester of [the saves by date](saves-by-date.md), which caused it.

**How it showed.** The older of two screens jumped to frame 5000, which was stored. Then the newer one, long paused, was given a token for one screen, or the store came back from an outage. The place became the newer one's, frame 149.

**Cause.** All that a displaced session did was dated from before its displacer began, however long ago that was, and its viewer's controls too.

**Fix.** A save carries the date of the viewer's last control, and the cap is never earlier. Where the limit has shrunk, or the newest session is over two minutes old, the displacement dates from when it is decided.

**Cost.** None that is known.

**Test.** `Saves.AControlCountsThoughItsScreenIsLaterFoundToBeDisplaced`, `Saves.ASmallerPlanTakesBackNothingThatWasPlayedBeforeIt`.
