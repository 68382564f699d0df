# A sidecar that corrected the name left the old licence in force

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** A new sidecar mended the title's spelling and ended its licence. Ingest published a second title, and the first stayed open.

**Cause.** A film was known only by its name. The first cure for renamed titles added the names that it had had, but this name was new.

**Fix.** Each asset has a receipt, attached to its title, with the path of its master. The same contents at the same path are the same title, whatever the sidecar calls it. A `--name` records no path and looks for none.

**Not chosen.** Contents alone, even with size and date: one master may be delivered twice, as a free title and a paid one, and the second's window and labels would then land on the first.

**Cost.** A repeat reads such a master through. [A film that has moved](bug-moved-master-is-a-second-title.md) needed more.

**Test.** `test_a_sidecar_that_corrects_the_name_describes_the_title_that_is_there`.
