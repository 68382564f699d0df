# A freeze or a restore revived an ended grant

Found by a model, as a tester of 4.0.0, on real processes. A frozen box woke and played a retired film, though its screen had closed that film since. After a restore, the URLs of a closed viewing gave film again.

**Cause.** A box that shows its own signed grant is adopted at once, and nobody was asked afterwards. And the store's word that a grant is open was final, though a backup may be older than the close. A server forgot a viewing at its close, so it could not tell a close from a restart.

**Fix.** Where only the grant admits a box, the node still adopts it at once, and then asks until it has an answer. A server now remembers a close for the grant's 12 hours. Every search that could admit by a grant alone also asks all the title's servers that are up, and a close of that session or a later one ends the grant.

**Test.** `Outage.OfABoxDoesNotReviveTheGrantThatItsScreenHasClosed`, with `Outage.OfABoxLeavesItAGrantThatNobodyHasEnded` as its control, and `Outage.ThatLosesTheStoresWordOfACloseDoesNotReviveTheGrant`.

**Not built.** Leaving grants out of a restore would make rebooted boxes newcomers after it. Asking the store before an adoption would make a failover wait for the store.

**Cost.** One more round trip to the servers, for an opening that only a grant admits. A server keeps an entry for each screen that has closed within 12 hours.

**What remains.** If the store is restored and every holder has restarted, nobody is left who heard the close.
