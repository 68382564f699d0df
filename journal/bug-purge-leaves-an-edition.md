# A purge left an edition from before a rename

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A film was replaced, renamed, retired and purged by its name. Its first edition stayed on three disks.

**Cause.** Editions were found by name, and a rename reaches only the one on view.

**Fix.** A purge by name also takes that film's retired editions under its earlier names.

**Cost.** None.

**Test.** `test_a_purge_takes_the_editions_from_before_a_rename`.
