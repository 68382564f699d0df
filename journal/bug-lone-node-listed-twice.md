# A box crashed if its only node was listed under two ids

**Found by:** A model, as an independent tester of 2.0.0, left it as a lead. Another model reproduced it.

**How it showed.** When its node fell silent, the box chose the best of no peers, and crashed. In a gateway that would end every player.

**Cause.** It took a hub of two entries to have a peer. But a node that is replaced at its address, under a new id, is listed twice until the old entry lapses.

**Fix.** A box has no peer if every entry is at its own node's address.

**Wrong guess.** It was first dismissed, since a cluster file may not list one address twice. The store's directory may.

**Cost.** None.

**Test.** `Field.ALoneNodeThatIsListedTwiceIsNoPeerOfItsOwn`.
