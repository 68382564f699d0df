# A node that had missed an unblock refused a resume

**Found by:** A model, with the audit's households once they cut nodes from the store.

**How it showed.** Once, 18 s after `unblock`, beside a peer that was in touch with the store.

**Cause.** A box whose recall takes over half a second asks the other nodes too, and took the first answer. A node that is cut from the store can give only a refusal. This is the way that we could reproduce; the audit's one case was not traced.

**Fix.** Such a node says nothing. A blocked box is refused when the title is described, where the best informed node is believed.

**Cost.** None.

**Test.** `Household.ANodeThatHasMissedAnUnblockRefusesNoResume`.
