# Editions forgot how they were made

Found by a model, as a tester of 4.0.0. A repeat with an option undid a rollback, a remake lost `--sound`, a change of key skipped a film, and after a restore all were made anew.

**Cause.** Options were not stored, the mark of the keys lay only in a receipt, and any rollback barred every remake.

**Fix.** The edition stores both, and a rollback bars only what it rejected. See [the design](decisions-are-stored.md).

**Test.** `Decisions.ARepeatWithAnOptionMakesNothingAndUndoesNoRollbackEvenAfterAPurge`, `Decisions.ANewClusterKeyRemakesAFilmAsItIsWhateverWasRolledBack`.
