# `status` passed for a second while every copy of a film was gone

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** `test_disks_that_all_go_for_a_while` failed now and then: `status` failed, passed, and failed again.

**Cause.** The thread that keeps a node's copy of the catalog made the vanished folder again, which cleared `disk`. `film_lost` came only after a keeper's round had failed to fetch the film.

**Fix.** A server makes its folder only until it has once had it. `film_lost` is worked out from the directory at each change, as `kvod titles` does.

**Cost.** A folder that is deleted under a running server must be made again by hand, or by a restart. Other servers stand in meanwhile.

**Test.** That test, unchanged, and `AFolderThatHasVanishedIsNotMadeAgain` and `AFilmIsLostAsSoonAsTheDirectorySaysSo` in keeper_test.cpp.
