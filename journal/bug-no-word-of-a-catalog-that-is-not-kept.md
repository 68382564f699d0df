# Nothing said that an access node could not keep its catalog

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** The access nodes' folders could not be written. `doctor` and `status` passed, and after a cold start with a member missing no film opened.

**Cause.** `doctor` tried only the folders of members and servers, and the failed write was one line in the log.

**Fix.** `doctor` tries an access node's folder too, and the node has the fault `catalog_not_kept` until a write succeeds. A server reports its disk already.

**Cost.** `status` fails for such a node, though it plays films.

**Test.** `test_an_access_node_that_cannot_keep_the_catalog_says_so`.
