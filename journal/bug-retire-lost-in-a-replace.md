# `retire` exited 0 and the film stayed on view

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** It happened when a replace committed within milliseconds of it.

**Cause.** Its transaction failed, and it took the old title, which the replace had retired, for its own work.

**Fix.** If the name now belongs to a successor, it goes round again.

**Cost.** Nothing.

**Test.** `ARetireThatRacesAReplaceTakesTheFilmOffView` in tests/store/catalog_test.cpp.
