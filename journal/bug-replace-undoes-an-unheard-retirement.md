# A replace undid a retirement that only an absent node remembered

**Found by:** A model, in a review of the fixes to the catalog.

**How it showed.** A film was retired, the store was lost, and a backup from before was restored while the only node that knew was off. After `ingest --replace`, and that node's return, `restore --from-nodes` left the film on view.

**Cause.** A replace retires the old edition too. That later retirement hid the operator's, and nothing told the two apart.

**Fix.** A title notes that the operator *withdrew* it, as a part with its own version, which passes to its other editions. Only `titles unretire` clears it.
Leaving the version of a replace's retirement alone would not do: a stale copy of the old edition could then outrank its successor.

**Cost.** A few bytes for each title.

**Test.** `test_changes_after_a_restore_keep_those_that_only_an_absent_node_remembers`.
