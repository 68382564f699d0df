# A restore revived a cancelled order

**Found by:** A model, as a tester, on real processes.

**How it showed.** After a backup, an order for the wrong channel was stopped, and given again rightly. The store was lost and restored. The wrong channel went on view under the name, and `restore` listed no difference.

**Cause.** `capture stop` erased the order and left no trace, so nothing could overrule the backup's copy.

**Fix.** `stop` keeps the order, as called off. Recorders merge that into a restored copy, and put back the correction.
Another cure was built too, and passed the tester's script: `stop` marked the order's id as purged, which servers and access nodes keep on disk. It was dropped, since it is safe only before an order's start. A later order may be the restored copy of one that has recorded since, and the mark would erase that title.

**Limit.** Recorders keep this in memory, so one of them must run from the loss until the restore. `restore` does not list the orders that they then change.

**Test.** `test_a_restore_undoes_neither_a_finished_order_nor_a_correction`.
