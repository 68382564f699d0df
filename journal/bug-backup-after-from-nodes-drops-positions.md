# A backup after a restore from the nodes replaced the only one with positions

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** The store was lost, and `restore --from-nodes` brought the catalog back. The nightly backup then replaced the file that had the positions.

**Cause.** The guard compared only titles, and those were all there.

**Fix.** A restore from the nodes marks a store that had no titles. Such a store notes the digest of each backup made of it, and replaces no other that has subscribers' data.

**Not chosen.** Comparing positions: they expire, and subscribers are forgotten, so a sound store lacks some too. The file's date changes when it is copied.

**Cost.** Such a store reads each backup once more, and keeps about 100 bytes for it. The operator must name a new file, or move the old one, once.

**Test.** `test_the_last_backup_of_the_positions_outlasts_a_restore_from_the_nodes`.
