# After an upgrade, ingest put retired films on view and published others twice

**Found by:** A model, as an independent tester.

**How it showed.** A film that 2.0.0 had retired went on view when a new master came to its path, and its sidecar's licence end was dropped. A film that had been given a `--name` was published again under its file's name, if it was of 1.0.0 or its date had changed.

**Cause.** Those releases noted no path, and not who had retired a title. Ingest took every retired one for a replaced edition, and a file with a known title's contents for a copy.

**Fix.** Such a title counts as replaced only if another edition is on view, or may be a later one. At first only the former counted, and a first master's sidecar then undid what had been set on its successor. A file with its contents, which neither a name nor a path ties to it, is refused until `--name` says what it is. The title then notes the path.

**Cost.** One command for each film that had a `--name`, if it is of 1.0.0 or its file's date has changed.

**Test.** `test_a_master_that_an_earlier_release_had_under_another_name…` and `test_a_film_that_an_earlier_release_retired…`.
