# After a restore, `export` gave a poster that had been taken away

**Found by:** A model, as an independent tester.

**How it showed.** `titles` said that the film had no poster, and `export --poster` wrote the one from before the backup.

**Cause.** A restore brings back the backup's attachments, and `export` did not ask the title, as the gateway does.

**Fix.** It does.

**Cost.** None.

**Test.** `test_a_poster_that_was_taken_away_since_the_backup_stays_away`.
