# A restore took a stale node's catalog over the backup's

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Names, labels and licence windows went back, with no word, if a node that had been off ran again. A title that had been unretired came back retired. Two testers found it.

**Cause.** A title had no version, so any offer was taken for newer than the backup, and the first one read won.

**Fix.** Every change raises the title's version, and the highest wins (see a-version-for-each-title.md). `restore` lists the titles that differ as `changed_since`.

**Cost.** Titles that 2.0.0 last changed have no version until their next change, and merge as before.

**Test.** `TheHighestVersionWinsInWhateverOrderTheSourcesCome`, and `test_every_change_outlasts_losses_and_restores_in_any_order`.
