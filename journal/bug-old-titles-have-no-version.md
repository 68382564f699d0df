# A restore undid changes from before the upgrade

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A title was unretired or relabelled under 2.0.0. After the upgrade and a loss of the store, an older backup or a stale node undid that, often in silence.

**Cause.** Every title of 2.0.0 had version 0, so a restore still guessed between two copies of it.

**Fix.** A node that starts and finds such titles in the store gives each version 1, which beats any older copy and loses to any real change. It does not in a store that a restore has filled, whose copy may be the stale one.

**Cost.** One write for each title, once.

**Test.** `AChangeFromBeforeTitlesHadVersionsOutlastsAnOlderBackup`.
