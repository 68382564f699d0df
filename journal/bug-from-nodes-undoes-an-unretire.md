# A restore from the nodes retired a title again

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** A title was unretired while `restore --from-nodes` waited for a node. Both exited 0, the title was retired again, and the next purge erased it.

**Cause.** The restore read the catalog before its wait, and merged that reading as if it were a backup. A merge kept `retired` if either side had it.

**Fix.** Titles have versions, and the higher wins, so the early reading loses. That came for other bugs, before the report was read. The restore now also reads the catalog only after its wait, so that it does not list such a change as its own.

**Cost.** None.

**Test.** `test_a_restore_from_the_nodes_undoes_no_change_that_is_made_while_it_waits`.
