# A title with the verb DELETE was published

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Ingest exited 0, with the film on view.

**Cause.** The verb was read only on the package's root.

**Fix.** It is obeyed on the title and on each movie too, as is a window. Such a package refuses its movie even if that has a TOML sidecar.

**Cost.** None.

**Test.** `test_what_may_be_a_sidecar_and_is_no_use_refuses_its_film`.
