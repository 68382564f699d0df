# One wrong clock opened a film outside its licence window

**Found by:** A model, comparing the manual's statements on clocks.

**How it showed.** An access node whose clock was fast admitted viewers before a window opened.

**Cause.** It judged windows by its own clock, though it already had the store's for saves.

**Fix.** It uses the store's, and its own only until it has heard that.

**Cost.** None.

**Test.** `FullNode.JudgesALicenceByTheStoresClock`.
