# Only titles showed that a store was lost

**Found by:** A model, as a tester, on real processes.

**How it showed.** A cluster had purged its last title, and had a billing record and an order for the next day. Its store was lost. `status` passed, and `backup` replaced the good file with an empty one. After the restore of an older file, `backup` likewise replaced the only copy of a waiting order.

**Cause.** Nodes and `backup` knew a loss only by titles that the store lacked, or by a viewer's later place.

**Fix.** A backup names its store and its date. It may be replaced by that store, or by one that has restored it or a later file. Nodes count the purges that the store lacks, and recorders the orders.
Comparing each kind of entry with the store was not built: records expire and orders end, so a sound store lacks some too.

**Cost.** Earlier releases cannot read the new files. A file of an earlier release has no origin, and is judged by its titles, purges and places alone.

**Test.** `Backup.OfAnotherStoreIsReplacedOnlyOnceItOrALaterOneIsRestored`, `Backup.IsRefusedWhileNodesRememberOnlyPurgesThatTheStoreLacks`, and for `status`, `test_status_fails_on_a_lost_store_that_had_only_an_order`.
