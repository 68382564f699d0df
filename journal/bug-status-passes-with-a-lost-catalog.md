# `status` passed while the store had lost its catalog

**Found by:** A model, while working on 2.0.0; it was among that release's known bugs.

**How it showed.** It exited 0, though no film resumed or saved.

**Cause.** `catalog_lost` was only a notice.

**Fix.** It is a fault.

**Cost.** Nothing.

**Test.** `test_a_restore_blanks_nobody_and_keeps_what_happened_since`.
