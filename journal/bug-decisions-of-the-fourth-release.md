# A film of 4.0.0 still lost its decisions

Found by a model, as a tester of [the stored decisions](decisions-are-stored.md). A remake of a film that 4.0.0 had made with `--sound 1` published the time code on the other channel, with exit 0. A package's next revision undid `unprotect`.

**Cause.** 4.0.0 stored neither. The remake's guard compared only languages, which were both `und`. `unprotect` took an empty demand to mean that no package had called.

**Fix.** The guard compares channels too. `unprotect` answers any call of a film that has no stored answer. The upgrade has a step that notes each package's call.

**Test.** `Remake.IsRefusedIfATrackOfTheFourthReleaseWouldGetOtherChannels` and `Decisions.UnprotectAnswersThePackageOfAFilmOfTheFourthRelease`.

**What remains.** Two tracks that `--sound` only swapped look alike, and so does another `--scan` at the same frame rate. If the upgrade's step is left out, a `--clear` of 4.0.0 gives way to the package's next revision, and ingest says so.
