# An ingest into a lost store stranded half the positions

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Every film was published again under a new id. After the restore the lower id kept each name. Two testers found it.

**Cause.** Ingest looked neither at the nodes' offers nor at the mark of a restore.

**Fix.** Every change to the catalog refuses while an offer is ahead of the store, or a restore is unfinished. Ingest first waits until its servers have made their offers, and publishes only if its announcement is still in the store.

**Cost.** Two small reads for each change. No change can be made between a loss and its restore.

**Test.** `test_nothing_builds_on_a_lost_catalog`, and `ATitleIsNotPublishedIntoAStoreThatWasEmptiedSinceItWasAnnounced`.
