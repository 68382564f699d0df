# A drain onto a peer that boxes could not reach shut out every newcomer

**Found by:** A model, as an independent tester, left it as a lead. Another model reproduced it.

**How it showed.** The viewers stayed and played on. But newcomers were told that the cluster did not answer, and after its timeout `drain` left the node draining.

**Cause.** A node that no box reaches is sound by every other measure.

**Fix.** If most viewers have not moved in 30 s, three times what they are given, `drain` undoes itself and says why. Nothing shows the fault sooner, or if the node has no viewers.

**Cost.** Newcomers are still refused for those 30 s.

**Test.** `test_a_drain_onto_a_peer_that_boxes_cannot_reach_is_undone`.
