# The manual's remedy for a lost film brought retired ones back

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** "Ingest the whole library again" published retired and renamed films anew.

**Cause.** As in bug-repeat-undoes-the-operator.md.

**Fix.** The same. Since ingest no longer purges, the lost title stays behind, retired, and at first `titles --json` went on calling it `lost`. That field now agrees with the state in the table.

**Cost.** As there.

**Test.** `test_ingesting_a_library_again_undoes_nothing`.
