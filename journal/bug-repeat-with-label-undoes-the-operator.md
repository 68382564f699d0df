# A changed summary brought back an old `--label`

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A nightly ingest had `--label basic`, and the operator moved one title to `premium`. When its sidecar's summary was edited, it became `basic` again.

**Cause.** Applying a sidecar applied the option too, whether or not that had changed.

**Fix.** Each is applied only if it has changed itself.

**Cost.** None.

**Test.** `test_a_changed_sidecar_brings_back_no_label_of_an_unchanged_option`.
