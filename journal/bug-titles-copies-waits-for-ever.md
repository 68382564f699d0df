# `titles copies` waited for ever beside a full disk

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** The copies were made in seconds, by a stand-in, and the command never returned.

**Cause.** It waited for the first servers in rank, whether or not they could take the film.

**Fix.** It returns once that many servers have the film, and fails with the reason if no more can take it or the film is lost.

**Cost.** Nothing.

**Test.** `test_copies_are_made_beside_a_disk_that_takes_none_and_only_one_of_two_removals`.
