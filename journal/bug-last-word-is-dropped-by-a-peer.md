# A record said `lost` though other nodes had heard the box close

**Found by:** A model, with the audit's `households`.

**How it showed.** In the audit's households, a box closed just as its node was killed and the store was cut off. Its record said `lost`, with 0 s watched.

**Cause.** The box gave its last word to the other nodes for 5 s. Each tried the store once, and kept the word only if it had had the session.

**Fix.** Any node keeps a last word until the store has it.

**Cost.** While the store is down, each node of a hub holds the ends of all the hub's sessions, up to its bound of 200,000.

**Test.** `Household.ALastWordIsKeptByAnyNodeUntilTheStoreIsBack`.
