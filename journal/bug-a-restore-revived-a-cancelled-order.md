# A restore revived a cancelled order

**Found by:** A model, as a tester, on real processes.

**How it showed.** After a backup, an order for the wrong channel was stopped, and given again rightly. The store was lost and restored. The wrong channel went on view under the name, and `restore` listed no difference.

**Cause.** `capture stop` erased the order and left no trace, so nothing could overrule the backup's copy.

**Fix.** `stop` keeps the order, as called off. Recorders merge that into a restored copy, and put back the correction.
Another cure was built too, and passed the tester's script: `stop` marked the order's id as purged, which servers and access nodes keep on disk. It was dropped, since it is safe only before an order's start. A later order may be the restored copy of one that has recorded since, and the mark would erase that title.

**Second fix.** Recorders keep all that in memory, so the order still returned if every one of them restarted before the restore. A call-off now also marks as purged an id that belongs to no title: the order's, with its last bit turned. That is the dropped cure without its danger. `restore` calls off each waiting order that has a mark, and lists those and the rest.
A note in the servers' logs would not do, by reading: a server deletes a log that the catalog does not list, and an order may wait for weeks.

**Cost.** One small key for each call-off, for good. A newer order that has not begun is still only in the store and the recorders' memory.

**Test.** `test_a_restore_undoes_neither_a_finished_order_nor_a_correction`, and `test_a_cancellation_outlasts_the_store_and_both_recorders`.
