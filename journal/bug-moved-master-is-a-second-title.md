# A master that was moved and renamed became a second title

**Found by:** A model, in a review of the fixes to the catalog.

**How it showed.** A file was given a new name, and its folder was ingested again. The film went on view a second time, without the labels and window that the operator had set.

**Cause.** A master was known by its contents only together with its path, or with a name that its title had had.

**Fix.** The same contents are also the same title if the file at the recorded path has gone. But one master may be delivered twice, with the first deleted in between.
So if its sidecar has changed too, the film is refused until `--name` says which title is meant.

**What it leaves.** A title that was given a `--name`, or that 2.0.0 ingested, has no recorded path.

**Cost.** None.

**Test.** `test_a_master_that_has_moved_and_has_a_new_name_is_no_second_title`.
