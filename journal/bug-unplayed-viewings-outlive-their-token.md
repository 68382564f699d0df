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

**Coming back was taken for play.** A session that reopened a viewing stored its grant at once, so a second look at each film still gathered grants. It now waits for a sign of play, like the first (`Viewing.ThatCameBackButNeverPlayedEndsToo`).
That left a screen that came back within each minute, since the minute was counted from the newest session. It now runs from the start of the grant's term, which only a valid token renews (`ThatKeepsComingBackButNeverPlaysEndsToo`).
The first cure also lost the record of a goodbye that came after a gateway's restart, as `test_viewings.py` showed. A close that ends the grant now puts a reopened session on record.

**Each cure shut out a rightful viewer,** as a model that tested them found. A player that took its first film only after coming back gave no sign of play, so it lapsed; film that is delivered now puts a session on record.
And an app that restarted in a retired film had no minute left, though the store held its term. The tests are `Viewing.ThatTookItsFirstFilm*` and `OfAnAppThatRestarted*`.

An earlier tester's script showed a third: a player that went to a second gateway and back got 409 for good. The new session had displaced the old, whose close then ended the viewing, since the store knew of no later one.
A node now stores the grant of a session that takes up a viewing which the store already holds. That is one write for each return (`Viewing.IsNotEndedByALookAtAnotherGateway`).
