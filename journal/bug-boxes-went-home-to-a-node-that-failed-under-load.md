# Boxes went home to a node that failed only under load, or now and then

**Found by:** A model, in simulated evenings.

**How it showed.** A node whose link was narrow, or that dropped large packets for 3 s in every 9, lost its boxes and got them back for as long as the fault lasted. Now and then one stalled as it fled again.

**Cause.** A box goes home on one good block. An empty node can send that, and each box learnt only from its own relapses.

**Fix.** A box that leaves for better film says so. That is a comparison of two nodes on one line, so no line's loss explains it. A node that several have left so puts off homecomings and sends newcomers on, for 10 s at first.
On a thin film, a rescue also brought too few packets to count as one, and lengthened the wait for the next. It now counts unless packets were lost.

**Not done.** Sending the node's other boxes away too. A server's failure can set off a few such flights, and a whole node's move would then add to it.

**Cost.** After such a fault guests stay away 10 s to 2 minutes longer, and a newcomer can be refused by a full peer meanwhile.

**Test.** `Field.ANodeThatBoxesKeepFleeingInvitesNobodyForLongerEachTime`.
