# One sector whose reads hung stopped a whole server

**Found by:** A tester (a model), on real processes, with a shim that hangs `pread` at one offset. It was a regression, by [the cure for a hung read](bug-a-hung-read-outlasts-its-disks-fault.md).

**How it showed.** Eight viewers passed the sector, 3 s apart. Eight others, who never came near it, were stopped until the end of the run, and four of them watched another film. A newcomer was told that the service was full.

**Cause.** The block was read again every 2 s while anybody asked for it, and each read kept one of the film's four threads. The disk's meter then fell to nothing. The server tested the disk with the last block that it had asked for, which was of the stuck film, so it never came back.

**Fix.** A film has at most one repeated read under way. The disk is tested with the last block for which it answered.

**Not chosen.** The tester proposed two reads for each block. Bad sectors come in patches, and two such blocks would take all four threads.

**What was left.** With three hung blocks, the repeat took the film's last thread, as another tester (a model) showed. A film now has a fifth, so it bears as many bad blocks as in 4.0.0. The test is `ReadPool.AFilmIsReadBesideThreeStuckBlocksAndARepeatOfOne`.

**Our wrong guess.** The first cure took every hang for a passing fault of the whole disk, which is the only kind that the simulator has.

**Tests.** `ReadAheadTest.BadSectorsOfAFilmHoldOneMoreThreadBetweenThem` and `ExercisesADiskWithABlockThatItHasAnsweredFor`. In the tester's case two threads now hang, and nobody far from the sector has a gap.
