# `drain` sent viewers off a node's flash to servers that had no room

**Found by:** A model, as an independent tester.

**How it showed.** Ten viewers played from a node's flash. Its peer had none, and the servers' budgets had been lowered. `drain` exited 0, and seven lost their pictures.

**Cause.** `drain` asked only whether the peers had room on the plant.

**Fix.** A node's status says how many streams the servers would lack for the viewers whom only its flash can feed. `drain` refuses if that is one or more.

**Cost.** None.

**Test.** `test_a_node_is_not_drained_while_only_its_flash_can_feed_its_viewers`.
