# A backup of a lost store replaced the last good one

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** After one new film was ingested, `backup` exited 0.

**Cause.** It refused only a store with no title at all.

**Fix.** It refuses while any offer is ahead of the store. With every node off there are no offers, so it also refuses to replace a file that has a title which the store lacks or has out of date.

**Cost.** `backup` reads the file that it replaces.

**Test.** `test_nothing_builds_on_a_lost_catalog`.
