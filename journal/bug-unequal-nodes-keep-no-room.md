# Nodes with different budgets kept too little room for a failure

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A node of 150 streams beside one of 60 admitted 74 viewers, and 16 lost their picture for good when it was killed. Servers did the same. A second tester found it through `kvod drain` (`no-room-kept-beside-a-smaller-node`, `drain-onto-a-peer-without-room`).

**Cause.** Every node took its peers to have its own budget.

**Fix.** Admission goes by what peers really have free, at both hops. `kvod drain` also refuses while an access node's peers lack room for what it sends, as after `kvod budget`. See [the hub's account](one-account-for-a-hub.md).

**What failed, and wrong guesses.** Counting a node's own pool among what its peers must have free left a node of 40 beside one of 4 with nobody admitted.

**Cost.** A large node beside small ones admits only what they could carry.

**Test.** `UnequalBudgets.*` in `src/lab/simulate`, and `test_an_access_node_is_not_drained_onto_a_peer_without_room`.
