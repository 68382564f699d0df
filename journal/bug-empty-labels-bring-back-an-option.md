# `labels = []` brought back a label that had been taken away

**Found by:** A model, in a review of the fixes to ingest.

**How it showed.** A label from `--label` was removed by hand. The sidecar then got `labels = []`, and the same ingest command gave the title that label again.

**Cause.** Clearing set the labels to the option's, whether or not that had changed.

**Fix.** Clearing adds no label. An option that has changed is applied after it, as ever.

**Cost.** None.

**Test.** `test_a_changed_sidecar_brings_back_no_label_of_an_unchanged_option`.
