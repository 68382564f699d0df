# Bringing back a lost film replaced another

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** While a lost film was being ingested again, the operator gave its name to a stopgap. The ingest retired the stopgap, and the lost film stayed lost.

**Cause.** It replaced whatever had the name when it published.

**Fix.** An ingest follows its title by id, which came with [the fix for a replace](bug-replace-after-rename-or-retire.md), before the report was read.

**Cost.** None.

**Test.** `test_a_lost_film_comes_back_in_its_own_place_whoever_takes_its_name`.
