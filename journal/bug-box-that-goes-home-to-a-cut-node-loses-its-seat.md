# A box that went home to a node that was cut from the store lost its seat

**Found by:** A model, with the audit's `households`.

**How it showed.** In two seeds of two, a household played one screen too many for 6 to 9 s. The older box had just moved to a node that was cut from the store.

**Cause.** The peer that it had left reported it lost after 2 s. The box learned of the cut only with its new node's next answer, 2 s on, and the peer passed over a check-in while its own report was waiting. So the newcomer found the seat free.

**Fix.** A box checks in as soon as it has moved to a node that said it was out of touch. A check-in that counts more moves takes the place of the waiting report.

**A cure that failed.** The peer's part alone changed nothing, as the check-in came too late.

**Cost.** None.

**Test.** `Household.ABoxThatMovesToACutNodeKeepsItsSeat…`.
