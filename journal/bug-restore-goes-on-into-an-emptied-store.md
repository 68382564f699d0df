# A restore went on into a store that was emptied under it

**Found by:** A model, by reading, as a lead that a test then confirmed.

**How it showed.** The store was lost again while `kvod restore` ran. It exited 0 and counted every position, but the new store had only the catalog, and so refused another restore.

**Cause.** Positions were written only while the store was marked as being restored, but nothing checked that they had been. Packs that were merged, and the catalog, had no such condition.

**Fix.** Each run writes a key of its own, and every batch depends on it. The run fails once the key is gone. `--from-nodes` does the same.

**Cost.** Three more requests for each restore.

**Test.** `ARestoreWhoseStoreIsEmptiedUnderItFailsAndLeavesTheNewOneEmpty`.
