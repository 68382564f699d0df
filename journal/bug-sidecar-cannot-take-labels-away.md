# A sidecar could not take labels away

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** After `labels = []`, or a sidecar with none, a token for the old label still opened the film. Two testers found it.

**Cause.** An empty list was taken for none given.

**Fix.** An empty list clears the labels. A title also notes which of its labels came from its sidecar, and those go with it; the ones from `--label` and `titles label` stay.

**Cost.** An update for `describe` must repeat the labels that it means to keep, as it must the summary.

**Test.** `test_a_new_sidecar_takes_away_the_last_ones_labels`.
