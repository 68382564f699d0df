# `capture stop` called off what replaced recorders had

**Found by** a tester (a model), by reading. An engineer (a model) showed it on real processes.

**How it showed.** Two servers were down, so a programme was only in its recorders' spools. Both went away, and spares took the order, which then had `no feed`. After `capture stop` it was never recorded, though both came back.

**Cause.** A recorder undoes a call-off by noting on its feed that it holds some of the programme. One that has been replaced has no feed.

**Cure.** A recorder that has enough for a format settles it, unless the order was called off before its start.

**A lead that was wrong.** A recorder that exits 2 s after it is told to was thought to leave its film in `$TMPDIR`. By reading, it does not: `ScratchFile` has no name there.

**Test.** `test_stop_keeps_a_programme_that_only_replaced_recorders_have` failed before.
