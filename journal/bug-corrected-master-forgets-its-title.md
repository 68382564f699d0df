# A corrected master forgot its renamed title

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A library's master was corrected in place, and ingested with `--replace`. Its title had been renamed or retired, so a second one went on view, with no window, labels or positions.

**Cause.** Once its name had gone, a title was found only by the contents of its master.

**Fix.** With `--replace`, ingest takes one that had the name and was made from a file at this path.

**What it leaves.** Without `--replace` the file is a new film, since one renames or retires a title to free its name.

**Cost.** Such an ingest reads the whole catalog.

**Test.** `test_a_master_that_is_corrected_in_place_replaces_its_renamed_title`.
