# A quit during an outage of the store loses its place

**Found by:** A tester (a model), on real processes.

**How it showed.** A viewer quit while the store was down. The session's record was stored afterwards, but its last place was not, and nor was a bookmark or "finished". None of them had been acknowledged.

**Cause, by reading the manual.** A save is repeated by its box, which gives up 5 s after a close.

**Not cured, and no cure was tried.** The node would have to keep each screen's last save, as it keeps records.

**Test.** `Outage.ExpectedToFailOfTheStoreKeepsThePlaceOfAViewerWhoQuits`.
