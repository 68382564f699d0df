# A wrong `--places` could not be mended

Found by a model, by reading 4.0.0. The same master with the right shift was "already there".

**Cause.** An edition kept only the sum of all shifts, so nothing told a correction from a repeat.

**Fix.** It stores its own shift among its options, so another makes it anew, and a rollback of that holds as for any option. This needs `--id`. The first design did not, and `--replace --places keep` on a whole library would then have undone every earlier shift.
Working the shift out from the edition before was rejected, since that may have been purged.

**Cost.** The asset is made again. A place that was saved under the wrong shift moves too.

A model that tested this found that a master which returned could take the shift of its wrong edition. It now takes its last one's. A mend also [forgot earlier rollbacks](bug-a-mend-forgot-a-rollback.md).

**Tests.** `Decisions.OnlyACommandWithTheFilmsIdMendsItsPlaces`, `test_a_master_of_another_length_moves_places_only_as_it_is_told`.
