# Changes were allowed after a restore that heard no node

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** The store was made anew at other addresses, and the nodes ran on without it. After the restore a rename was accepted, and it overruled a retire that every node remembered.

**Cause.** The mark that holds changes back was set only if no node ran.

**Fix.** Every restore from a file sets it. It has no effect once a node is heard.

**Cost.** None.

**Test.** `test_no_title_changes_after_a_restore_that_heard_none_of_the_running_nodes`.
