# A session that began while the store was down was recorded as lost

Found by a model, as an independent tester of 2.0.0.

**How it showed.** It had quit or reached the end, and its node had run throughout.

**Cause.** Only the closing save carries the ending, and a box with no epoch sent no save.

**Fix.** A save needs nothing from the store first. The node keeps the ending until the store is back.

**Cost.** None that is known.

**Test.** `Saves.AnEndingIsRecordedThoughTheStoreWasDownThroughout`.
