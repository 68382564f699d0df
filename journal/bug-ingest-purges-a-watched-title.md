# Ingest purged a title that was playing from flash

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With the servers' disks away a viewer played on from flash, until `ingest --replace` purged the old title by itself.

**Cause.** The last line of `publish` purged an old title that no server reported.

**Fix.** The line is gone. Only `kvod titles purge` erases, and it asks who is watching.

**Cost.** One retired title to purge.

**Test.** `test_a_lost_film_is_named_and_ingest_brings_it_back_with_its_positions` in tests/test_films.py, which now expects the old titles to stay, retired.
