# A line with a round trip of 1.3 s saved nothing

Found by a model, as an independent tester of [the saves by date](saves-by-date.md), which caused it.

**How it showed.** It played without a flaw, but no place, bookmark or ending was stored.

**Cause.** The box took a date as true when it arrived, so its saves seemed a whole round trip old.

**Fix.** The answer brings back the box's own time, and the box adds half of the round trip, 1.25 s at most.

**Cost.** A round trip of over 2.5 s still saves nothing: dates could then be out by more than the 2 s that are promised.

**Test.** `SaverTest.AllowsForTheWayBackOnASlowLine`.
