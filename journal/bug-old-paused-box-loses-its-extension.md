# A paused box of an earlier release lost its grant's extension

**Found by:** A model, as what the first cure left. That had the box save whenever it got a new grant, which released boxes do not do.

**Fix.** The node stores a grant when it changes its term (`Reporter::store_grant`), and the box's save is gone.
My first version did so only for sessions that the node had reported. The test failed: a session that has just moved is extended before its first report.

**Test.** `Outage.OfAPausedBoxKeepsTheExtensionOfItsGrant`, whose box now behaves as the released ones do. No released box was run for this.
