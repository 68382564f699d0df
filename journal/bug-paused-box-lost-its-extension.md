# A paused box lost its grant's extension

Found by a model, as a tester of 4.0.0, on real processes. The grant was extended at 11.5 hours, the film was retired, and the box was refused when it rebooted at 12.5 hours.

**Cause.** The node tells only the box. The store learns of a grant by a save, and a paused box makes none.

**Fix.** A box that is on record sends a save with no place whenever its grant changes. Boxes of 3.0.0 and 4.0.0 do not.

**Test.** `Outage.OfAPausedBoxKeepsTheExtensionOfItsGrant`.
