# The upgrade published a redelivered film again

Found by a model, as a tester of 4.0.0. Under 3.0.0 a film had packages with two asset ids. After the upgrade a repeat put it on view a second time, though it was retired.

**Cause.** The replaced master's package took the film over, and the current one then passed for another film.

**Fix.** Such a package gives only an alias, in whichever order they come. See [the design](decisions-are-stored.md).

**Test.** `Decisions.EveryPackageThatAnUpgradedFilmHasHadIsItsOwnInAnyOrder`.
