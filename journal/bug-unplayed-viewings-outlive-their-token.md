# A viewing that never played outlived its token

**Found by:** A model, as tester.

**How it showed.** A screen read three manifests in turn. After its token had expired, the closed and the displaced viewing still gave the key and every segment.

**Cause.** A viewing reached the store only at its first sign of play, so its end was never stored, and a signed grant that the store did not know was believed.

**Fix.** The end of a grant is stored even if it never played, with no viewing record. A key, sound or a key frame counts as play.
Where only a grant could admit a screen, one that the store has never heard of counts for its first minute alone.

**Rejected.** Storing the grant at the admission. An open grant makes the screen's next opening a reboot, so a mere look at a title would change where it resumes.

**Cost.** One write when an unplayed viewing is closed. After a restore, a suspended viewing that is newer than the backup needs a token and title that admit a newcomer.

**Tests.** `Viewing.ThatNeverPlayedEndsAtItsCloseOrSoonAfterAndLeavesNoRecord`, `APlayerThatTakesOnlyKeyFramesIsOnRecord`.

**A new bug.** This fix caused [another](bug-played-viewing-lapsed-after-an-outage.md).

**Still open.** A session that reopens a viewing stores its grant at once, so a second look at each film gathers grants (`Viewing.ExpectedToFail*`).
I had `Playback` wait for a sign of play there too. That cured the test and broke no unit test, but `test_viewings.py` has not been run to its end with it, so it is not in.
