# A repeated removal undid a bookmark that had been set again

Found by a model, as an independent tester of 2.0.0.

**How it showed.** The removal was lost on the line, the bookmark was set again and acknowledged, and another screen saved. The removal was repeated, and the bookmark was gone.

**Cause.** A new epoch cleared the store's memory of edits, and the box went on repeating an edit that a later one had overtaken.

**Fix.** Each bookmark keeps its last edit, whichever session made it. The box sends only the newest edit of a frame.

**Cost.** That of [the design](saves-by-date.md#what-it-costs).

**Test.** `Saves.ARemovalThatIsRepeatedLateLeavesTheBookmarkThatWasSetAgain`.
