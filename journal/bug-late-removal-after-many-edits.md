# A removal that lay in a paused node took away a newer bookmark

Found by a model, as an independent tester of 2.0.0.

**How it showed.** After 70 more edits the node woke, and the bookmark was gone.

**Cause.** The store remembered only the last 64 edits.

**Fix.** A bookmark that is set always keeps its edit, and only removals are forgotten. A node also stores no save that is over 1.25 s old.

**Cost.** A bookmark that has waited for longer than the last 64 removals took is refused, and the viewer is told.

**Test.** `ViewingRecord.ALateSaveNeitherAddsNorRemovesABookmark`, `ViewingRecord.ABookmarkWhoseRemovalMayBeForgottenIsRefused`.
