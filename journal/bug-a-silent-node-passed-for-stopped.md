# Commands took a node that was out of reach for a stopped one

**Found by:** A model, as a tester, on real processes. The case of the keys was found by reading.

**How it showed.** Access nodes lost TCP to the store and to the operator, while film flowed. `subscriber block` exited 0, and the subscriber played on. Once the node's entry had lapsed, `titles purge` erased a title that was being watched there. `keys --drop-previous` went ahead if no node at all answered.

**Cause.** Each command must work on a stopped cluster or node, and took any failure to answer as proof of that.

**Fix.** `possibly_running` leaves out only a node whose machine refuses the connection. All three commands ask it.

**Cost.** A machine that is switched off looks like a cut. `purge` then needs `--force` until the node's line leaves the cluster file. A firewall that answers with a refusal still passes for a stopped node.

**Test.** `test_a_node_that_is_out_of_reach_is_not_taken_for_stopped`.
