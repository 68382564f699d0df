# A backup replaced the only copy of later places

**Found by:** A model, as an independent tester.

**How it showed.** Monday's backup was restored by mistake. The next `backup` replaced Tuesday's, which had the only copy of later bookmarks.

**Cause.** Only titles were compared.

**Fix.** A restore notes the date of its backup's latest place. `backup` does not replace a file with a later one, unless this store made it.

**Still open.** A file's age is that of its latest place. If that subscriber is forgotten and a later backup is restored, the earlier file seems the newer, and is not replaced. Nothing is lost, and no cure was tried.

**Cost.** After a restore, each backup is read through once more, and leaves a key with its digest.

**Test.** `test_a_newer_backup_outlasts_the_restore_of_an_older`.
