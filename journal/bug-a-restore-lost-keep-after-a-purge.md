# A restore lost `--keep` once the live edition was purged

**Found by** a model, as a tester, on real processes. The backup had the order from before its end. The live edition had been purged, as it is after 12 hours, and both recorders had restarted. After the restore the title stayed on view for good. Its order was erased, or read `missed`.

**Cause.** A recorder took the live edition's purge for the film's, and looked for lost orders only among live editions.

**Fix.** One function ends every order whose live edition will not be listed again. If the film still has an edition, the order is finished, and otherwise erased. After a restore, recorders put each unfinished order of such a film to it.

**Cost.** The backup may lack a `stop`. Then `--keep` counts from the planned end, so the title stays up to a day longer.

**Test.** `test_keep_outlasts_a_restore_after_the_live_editions_purge`.
