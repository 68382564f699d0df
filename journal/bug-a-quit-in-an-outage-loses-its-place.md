# A quit during an outage of the store loses its place

**Found by:** A tester (a model), on real processes.

**How it showed.** A viewer quit while the store was down. The session's record was stored afterwards, but its last place was not, and nor was a bookmark or "finished". None of them had been acknowledged.

**Cause, by reading the manual.** A save is repeated by its box, which gives up 5 s after a close.

**Cure.** A node keeps each closing place and each change of a bookmark that it has passed to the store, until the store answers. After 5 s it writes them itself, 250 a second at most.
A save is dated by the viewer's act, so a late one undoes nothing. The box is still told "not saved", since only the store may acknowledge.

A resume that waits for the store's return would be answered before the kept save was written. So the node drops one such answer, and writes the save at once. It drops only one, since a store that can be read may take no writes.

**Not taken.** Keeping every session's latest save would cover boxes that lose power too. But each box's repeats go round its hub, so every node would write a save for every viewer, just as the store came back.
A longer patience in the box does not help one that is switched off.

**Limits.** The place is lost if every node that heard the quit restarts before the store is back, or none of them has yet heard the store's date. It was never acknowledged.

**Tests.** `Outage.OfTheStoreKeepsThePlaceOfAViewerWhoQuits`, and the two after it.
