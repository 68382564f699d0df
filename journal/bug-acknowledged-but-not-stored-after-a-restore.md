# After a restore or an expiry, saves were acknowledged and dropped

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A box was told that frame 5050 was saved, and resumed at 1300.

**Cause.** The restore took the epoch back, so a new session drew one that a paused box still held. The store compared only epochs and numbers, and took the new session's low numbers for repeats.

**Fix.** [Saves are ordered by date](saves-by-date.md), and each names its session.

**Cost.** That of [the design](saves-by-date.md#what-it-costs).

**Test.** `Seeds/Model`, and `tests/test_places.py`.
