# After the upgrade, a repeated ingest undid the operator's labels

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A film that 2.0.0 had ingested with a sidecar and `--label basic` was relabelled `adult`. The same ingest again made it `basic`.

**Cause.** At the first change to such a title, its labels are noted as what was last delivered. They were those of both sources, so each source alone looked new.

**Fix.** A delivery is also not new if its labels together are the ones noted.

**Labels and windows that were set under 2.0.0** were still undone. It stored the same bytes for "the operator changed the labels" as for "the sidecar has changed them since", so the title alone cannot tell. The sidecar's date can, in part.
A title now notes when it was upgraded. A sidecar that is dated later is new, and is applied. One from before, and the first `--label`, replace no description, window or labels that the title has, and ingest says so once.

**Cost.** A sidecar that was changed before the upgrade, and never ingested, needs `kvod titles describe`. A library that is copied after the upgrade without its dates looks new.

**Test.** `test_a_repeat_leaves_a_label_that_was_set_since_the_upgrade`, and `test_a_repeat_leaves_a_label_that_was_set_before_the_upgrade`. `test_a_repeat_leaves_a_window_that_was_set_before_the_upgrade` has the window, and `test_a_sidecar_that_is_delivered_after_the_upgrade_is_applied` has the other side.
