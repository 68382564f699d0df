# Beside a dead node, a box was never told that its token's key was withdrawn

**Found by:** A model, reading the cures for other bugs.

**How it showed.** The billing key is dropped and the nodes restart, but one stays down. The box stayed interrupted for good, with no reason.

**Cause.** It waited for every node of the hub to reject it.

**Fix.** Thirty seconds of nothing but rejections count too. It is that long since one node with a wrong keys file must not end a session whose own node is only restarting.

**Cost.** None.

**Test.** `Household.ABoxWhoseTokenIsRejectedSaysSoThoughANodeIsDead`.
