# A backup of an empty store replaced the only good one

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** The members were started empty for a restore, with every other node off. A scheduled `backup` said "Saved 0 titles" over the only backup, and exited 0.

**Cause.** The one guard was a node's offer of what it remembers, and no node ran.

**Fix.** `backup` reads the file that it would replace, and refuses if that has titles or changes which the store neither has nor has purged. This came with [a related fix](bug-backup-of-a-lost-store-replaces-the-good-one.md), before the report was read.

**Cost.** One more reading of the old file.

**Test.** `test_nothing_builds_on_a_lost_catalog`, whose first backup is tried with the nodes off.
