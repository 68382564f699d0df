# A restore lost the subtitles and posters that no backup had

**Found by:** A model, while working on 2.0.0; it was among that release's known bugs.

**How it showed.** Titles that were newer than the backup, and all titles after `restore --from-nodes`, listed subtitles that were gone.

**Cause.** Nodes remember titles, but not what is attached to them.

**Fix.** Each server copies a film's attachments from the store to a file beside it. A restore fetches from there what the store lacks, and lists the titles that it could not complete.

Having every node follow them would have put hundreds of megabytes in each one's memory.

**Cost.** A small file for each such film. What was attached in the last moment before a loss may not have been copied.

**Test.** `test_posters_and_subtitles_that_no_backup_has_come_back`.
