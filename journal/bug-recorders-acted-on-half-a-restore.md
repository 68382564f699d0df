# Recorders acted on half a restore

**Found by** a tester (a model), on real processes.

**How it showed.** An order that had been called off since the backup was recorded, and went on view, after a restore during its hours. And a recording whose `--keep` ran out while the store was lost stayed on view for ever. Both took a restore of 15 s, which waited for a node that could not reach the store.

**Cause.** A restore wrote the orders before the catalog, and repeated the call-offs last. Recorders obey an order at once. One began on the order that was to be called off, and what it has heard outweighs a call-off. Another found the editions missing, took them for erased, and erased their order.

**Cure.** A restore writes the orders after the catalog, each with its call-off already in it. A recorder erases nothing for an order that the store lacks.

**Weighed.** Recorders could ignore new orders while a restore is under way. That needs the same care in two places, and they would also ignore an order that the operator gives meanwhile.

**Cost.** An order that no recorder remembers is taken up later, by the time that the catalog takes: up to 15 s more if a node is unheard.

**Left,** by reading. `restore --from-nodes` lets recorders put their orders back just before it writes the catalog, so a `--keep` that is due could be lost in that moment.

**Test.** `OrdersToRecord.AreRestoredAfterTheCatalogAndNeverAsWaitingIfTheyWereCalledOff`, which failed before.

**That was cured later.** `restore --from-nodes` now gives the recorders their sign after the catalog. It still marks the store first, with another value, so that a restore which was interrupted is known. The test is `OrdersToRecord.ArePutBackByRecordersOnlyOnce*`.
