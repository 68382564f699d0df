# A mend of `--places` forgot a rollback

**Found by** a model, as a tester, in [the fix](bug-wrong-shift-could-not-be-mended.md) that lets a shift be mended.

**How it showed.** A remake with `--scan tff` was rolled back, and then the film's shift was mended. A repeat of the remake's command put it on view again.

**Cause.** A rollback is remembered by a checksum of the edition's options, and that covers the shift. The repeat inherited the mended shift, so it passed for another remake.

**Fix.** A rollback's trace stores the shift too. A remake that only inherits its shift is compared under the trace's.
Leaving the shift out of the checksum was rejected: rolling back one mend would then bar every other, and stored traces would match nothing.

**Cost.** Nine bytes for each rollback of an edition that has a shift.

**Tests.** `Decisions.ARollbackOutlastsAMendOfPlaces`, `Decisions.AMendOfPlacesThatWasRolledBackBarsNoOther`.
