# A backup replaced the only copy of later places

**Found by:** A model, as an independent tester.

**How it showed.** Monday's backup was restored by mistake. The next `backup` replaced Tuesday's, which had the only copy of later bookmarks.

**Cause.** Only titles were compared.

**Fix.** A restore notes the date of its backup's latest place. `backup` does not replace a file with a later one, unless this store made it.

That first refused an older file too, if its latest place was of a subscriber who had since been forgotten. Places that the store's orders would erase no longer count. Those orders last a week, so it takes a week in which nobody saves to bring the refusal back.

**Cost.** After a restore, each backup is read through once more, and leaves a key with its digest.

**Test.** `test_a_newer_backup_outlasts_the_restore_of_an_older`, and `test_an_older_backup_is_replaced_though_its_last_viewer_was_forgotten`.
