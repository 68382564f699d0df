# A master that was replaced during its ingest was published in part

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** A corrected master of 60 s was renamed over one of 40 s. The first 40 s of the new one went on view.

**Cause.** Each pass opens the path again, and nothing compared the file with what had been surveyed.

**Fix.** The file's size, dates and inode are noted first, and compared once the asset is made or has failed. If only the inode or the date of its last change of status differs, as after `chmod`, the contents are hashed again and decide. To hold the file open would not have covered one that is written in place.

**Cost.** The ingest must be run again.

**Test.** `test_a_master_that_changes_during_its_ingest_is_refused`.
