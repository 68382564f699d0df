# The limit on screens took 7 s at a node that had just started

**Found by:** A model, with the audit's `households`.

**How it showed.** In the audit's households, on quiet cores, the limit was up to 2 s later than the audit allows in 9 of 1,140 sessions, and a block once. All nine were households of one screen, just after a node had restarted or woken, or a store member had been paused. The block met two nodes of three that were cut from the store.

**Cause.** Such a node's reports are [tentative](bug-outage-displaces-a-bystander.md) for 5 s, and a tentative report displaced no other screen. A box heard that its node was cut only with its next word, up to 2 s later, and gave each peer 2 s to answer.

**Fix.** With a limit of one, a session displaces every older one, whatever has become of the other seats. So its report is tentative only while the node is out of touch with the store. A node tells its boxes at once when it loses or finds the store. A box tries its peers half a second apart, once round, and gives the one that has been answering a second try.

**Wrong guess.** Earlier runs had the same findings on starved cores, and they were put down to slow saves.

**A cure that failed.** At first such a report was never tentative. Within minutes a tester showed a phone that played for 3 s during an outage, whose report lay in the paused store and stopped the TV 7 s after the phone had quit. `Household.AReportThatLayInAFrozenStore…` holds that.

**Still open.** With a limit of two or more, whether the oldest screen must stop depends on whether the others still play, and the node that knows may be among those that are still finding the store. A node cannot tell its own outage from the store's. Stopping the oldest at once brings back the displaced bystander, which is worse than 5 s of one screen too many.

A second attempt cured a part. Such a report was confirmed 5 s after it was stored, though the doubt ends 5 s after the node has found the store. It now goes again at that moment, which takes no risk that a newcomer of that moment does not.
The rest needs to know that some peer was in touch throughout, and nothing that a node hears says so: the members' clocks show only that the store ran, and the peers' renewals bear no date. A bit in the peers' occupancy would do, but changes the wire.

**Cost.** Each box gets one more datagram at each loss and return of the store. When the whole store goes, it sends its first check-ins four times as fast, one to each peer.

**Test.** `Household.ALimitOfOneHoldsAtOnce…`, `Household.ALimitOfTwoHoldsAsSoonAs…`, `Household.ABoxSoonFindsTheOnePeer…`, and for what is open `Household.ExpectedToFailALimitOfTwo…`.
