# A pass began a film again after its licence

Found by a model, as an independent tester of the fixes to the gateway, in the round that brought it in. A new opening got 403, while the old playlist's URLs served the film from its start.

**Cause.** A pass is redeemed for a ticket, and admission lets any ticket outlast a licence.

**Fix.** A node describes a title by its id only inside the licence. A pass still names no screen, so another screen of the household can use it, within its own token's rights.

**Cost.** A gateway's viewer who has to connect again after the licence has ended cannot finish the film.

**Test.** `ATitleIsNotReopenedAfterItsLicenceHasEnded` in src/client/box/owner_test.cpp.
