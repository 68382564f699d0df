# `purge` erased a title that a node cut from the store was playing

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** The node's entry had lapsed, so it was not asked, and its viewer got gaps.

**Cause.** `purge` asked only the nodes in the directory.

**Fix.** It also asks those of the cluster file that answer, and by the title's id, since such a node may know an older name. One that is both lapsed and silent is taken for dead.

**Cost.** A purge waits once for a listed node that is dead.

**Test.** `test_purge_asks_a_node_that_the_store_does_not_list`.
