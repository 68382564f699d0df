# A scan was never saved

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A box that lost power after 35 s of fast-forward resumed where the scan had begun.

**Cause.** The periodic save ran only in play.

**Fix.** It runs in scans too.

**Cost.** A scanning viewer saves as often as one who plays.

**Test.** `Saves.AScanIsSavedAsItGoes`.
