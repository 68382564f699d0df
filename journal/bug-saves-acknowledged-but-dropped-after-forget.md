# After `forget`, a new session's saves were acknowledged and dropped

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A box was frozen while its household was forgotten, and saved once when it came back. Another screen's later saves were acknowledged, and never stored.

**Cause.** Erasing the viewing began its epochs again, so both sessions held the first.

**Fix.** [Saves are ordered by date](saves-by-date.md). A session from before the erasure is also barred in the very transaction that would write its save.

**What did not work.** The bar that records had applied only to creating a key, and one request's bar stood for all in its batch. Neither would do once a new session has made the key again.

**Cost.** That of [the design](saves-by-date.md#what-it-costs).

**Test.** `Packed.ASessionFromBeforeAnErasureSavesNothingEvenBesideANewOne`, and `tests/test_places.py`.
