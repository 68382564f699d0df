# One unreadable folder stopped the whole ingest

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With a `lost+found` that only root can read, or a link that loops, no film was taken, and the error named no path.

**Cause.** The walk of the folders let `filesystem_error` out.

**Fix.** A folder that cannot be read, or has no film, is a fault of that entry alone. `lost+found` is passed over. So are links to folders or to nothing, with a line that says so.

**Cost.** None.

**Test.** `test_other_films_sidecars_and_faults_are_their_own` and `test_a_folder_with_no_film_stops_no_other`.
