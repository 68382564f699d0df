# `status` passed after a restore that was cut short

**Found by:** A model, as an independent tester of the operator's tools.

**How it showed.** The restore was killed after it had written the titles. Every node was `ok`, and backups and ingest were refused from then on.

**Cause.** The nodes missed no title any more, and nobody looked at the restore's mark.

**Fix.** The read by which each node tries the store is now of that mark, and gives `restore_unfinished`. So it reaches the alerts too.

**Cost.** Each node reads ten times a second while a restore lasts.

**Test.** `test_a_store_that_has_lost_its_catalog_and_a_restore_that_is_cut_short`.
