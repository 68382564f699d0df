# After the upgrade, a repeated ingest undid the operator's labels

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A film that 2.0.0 had ingested with a sidecar and `--label basic` was relabelled `adult`. The same ingest again made it `basic`.

**Cause.** At the first change to such a title, its labels are noted as what was last delivered. They were those of both sources, so each source alone looked new.

**Fix.** A delivery is also not new if its labels together are the ones noted.

**Still open.** If the labels were set under 2.0.0, the first repeat undoes that, as a repeat by 2.0.0 did. It stored the same bytes for "the operator changed the labels" as for "the sidecar has changed them since", so no rule gets both right.

**Cost.** None.

**Test.** `test_a_repeat_leaves_a_label_that_was_set_since_the_upgrade`, and `test_a_repeat_leaves_a_label_that_was_set_before_the_upgrade`, which is expected to fail.
