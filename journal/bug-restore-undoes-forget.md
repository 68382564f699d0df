# A resume during a restore undid `forget` for good

**Found by:** A model, with the audit's households once they had a restore.

**How it showed.** A subscriber is forgotten after the backup. One who resumed while the restore ran was given the old place and bookmarks, and those bookmarks were then never erased: 4 of 27 households.

**Cause.** The restore erases the forgotten only at its end, and erasure took a viewing whole, if it had not been used since the order. The resume's first save was such a use.

**Fix.** Erasure takes from a viewing what the sessions from before the order saved, and leaves the rest. A resume is answered from what would be left.

**Cost.** None.

**Test.** `Keeping.AnOrderToForgetErasesTheOldPartOfAViewingThatHasBeenUsedSince` and `Keeping.AResumeIsGivenNothingThatWaitsToBeForgotten`.
