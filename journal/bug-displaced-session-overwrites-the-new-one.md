# A displaced session overwrote the new one's place

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A second box opened a film and was told that frame 5000 was saved. The household then resumed at frame 370, with no fault at all.

**Cause.** The old box's periodic save was fenced, so it took the epoch back and saved on until it heard that it was displaced.

**Fix.** [Saves are ordered by date](saves-by-date.md), and a displaced session's date is capped at its displacer's beginning.

**What did not work.** Dates alone would not do: the old box's last saves really are the latest.

**Cost.** That of [the design](saves-by-date.md#what-it-costs).

**Test.** `Saves.ADisplacedSessionDoesNotOverwriteTheNewOne`, `ViewingRecord.WhatADisplacedSessionPlayedIsTakenBack`.
