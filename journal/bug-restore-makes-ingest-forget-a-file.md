# A restore made ingest forget a file

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A title was newer than the backup, and its sidecar had since given another name. After the restore, ingest published the film again, though it was retired.

**Cause.** The master's path lay only in the title's receipt, which no node remembers.

**Fix.** The title itself has a checksum of the path.

**Cost.** 10 bytes for each title.

**Test.** `test_a_file_is_known_by_its_path_after_a_restore_from_the_nodes`.
