# A restore before the nodes started undid `retire` and `--replace`

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** After the manual's `restore --from-nodes`, a retired title was on view, and so was a replaced master.

**Cause.** A node overwrote what it remembered with the store's older entry, and offered only what the store lacked.

**Fix.** It keeps and offers an entry of a higher version, and reports `catalog_lost` until the store has it. A restore erases only the offers that it has read.

**Cost.** Changes to the catalog wait for `restore --from-nodes`.

**Test.** `test_every_change_outlasts_losses_and_restores_in_any_order`.
