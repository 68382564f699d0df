# After an outage of the store, the save that had waited longest could win

Found by a model, as an independent tester of 2.0.0.

**How it showed.** Two screens paused 15 s apart while the store was down. Over half of the households resumed at the earlier place.

**Cause.** Whichever box was heard last took the epoch.

**Fix.** [Saves are ordered by date](saves-by-date.md).

**Cost.** That of [the design](saves-by-date.md#what-it-costs).

**Test.** `Saves.TheLaterOfTwoThatWaitedForTheStoreWins`, and `tests/test_places.py`.
