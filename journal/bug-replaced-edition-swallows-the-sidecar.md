# A film that was brought back by name lost its path

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A lost film was ingested again with `--name`. Its sidecar, which gave another name, then ended the licence. Ingest found only the retired edition, and the film stayed open.

**Cause.** An ingest with `--name` recorded no path.

**Fix.** It keeps the path if the title was made from this master at this path.

**Cost.** None.

**Test.** `test_a_lost_film_that_is_brought_back_by_name_is_still_known_by_its_path`.
