# A change after a restore lost one that only an absent node remembered

**Found by:** A model, in a review of the fixes to the catalog.

**How it showed.** A licence was ended after the backup. The only node that knew was off during the restore, and the title was then renamed or replaced. When the node came back, the licence stayed open, with no word.

**Cause.** A title had one version, and merged whole. A replace inherited from the backup's copy, and nothing passed between a film's editions afterwards.

**Fix.** Each part of a title has the version in which it was last set, and a merge takes the newest of each. A node does the same with what it remembers. A command that names a part sets it even if nothing changes, as far as that store knows.
The edition on view also takes what is newer in the film's other editions, its poster and its retirement included. An unretire outranks those, so a merge leaves it as it is.

**Not chosen.** Refusing changes until every node is heard: one dead machine would stop every ingest.

**What it leaves.** Between two changes to one part that knew nothing of each other, the clocks of the two commands decide. A sidecar that the backup had not seen counts as a change when it is ingested again.

**Cost.** Up to 70 bytes for each title. `label`, `describe` and `copies` always write.

**Test.** `test_changes_after_a_restore_keep_those_that_only_an_absent_node_remembers`, and `AMergeLeavesAnEditionThatWasPutBackOnViewAsItIs`.
