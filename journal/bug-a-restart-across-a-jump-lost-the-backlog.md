# A restart across a jump of the clock lost the backlog

**Found by** a tester (a model), in one run of two. An engineer (a model) reproduced it.

**How it showed.** Two servers were down, so both recorders were behind the air. The encoder restarted with its clock 25 s back, and both recorders were then killed. Of 1,000 pictures that were stored or in the spools, 604 became slates. With the clock 20 s back, 500 did.

**Cause.** A cursor named the last recorded picture by its timestamp alone. A restarted recorder reads the stored cursors from the first block on. The first block's timestamp came again after the jump, so it dropped all that it had up to there. The reverse happened too: it stopped at the first of two pictures with one timestamp, and would have recorded old pictures again.

**Cure.** `ClockRuns` parts the feed into runs at the jumps of its clock. A cursor now also says how late its last picture came, so it gives that picture's date. The run that it means is the first of these:

1. The one that this recorder has followed under the same offset.
2. One whose clock read that time within a second of that date.
3. One that may have been held up for so long. A picture can have been held up only for time that the clock does not account for, and only while the recorder listened.

If there is none, only pictures that came before that date are dropped. This replaces `drop_stale`, and the rule that times within a minute are of one clock.

| Tried or weighed | Why not |
|---|---|
| Arrival alone (weighed) | A recorder that was held up reads pictures long after its twin has recorded them |
| Not to read old cursors (weighed) | The servers are often away at a restart, and the latest cursor can be ambiguous too |
| A run that begins after the cursor's time may be the one (tried) | Two jumps that nearly cancel lost the run between them |

The seeded test showed two more faults. With few timestamps, a pace was measured across a jump or a dropout, and a jump back of under a second was recorded up to six times. Reading showed a third: for up to 3 s before a jump back, a backlog had the sound from after it.

**The cure lost pictures too.** A tester (a model) sent one feed by two paths, 4 s apart, and killed the writer on the later one. Its twin dropped 98 pictures, since it had heard the cursor's picture over 3 s too soon to believe it.
As a last resort, a run now counts if it lasted until the cursor's date, and had that time or is up to a minute past it.
We first asked for the very timestamp. That passed our test and lost the same pictures on real processes, where the shorter path opened late, so all that it brought was ahead of the cursor.
The tests are `ACutter.ThatHearsTheFeedLongBeforeItsTwinGoesOnWhereThatLeftOff` and `WhoseShorterPathOpensLateKeepsWhatItsTwinHasYetToHear`.

**Left.** A cursor of 4.0.0 has no date, so up to a minute of doubt remains behind one. A feed with few timestamps still has the wrong sound for a jump back of under a second: the pictures just after it have the sound from before, since a jump that is shorter than the time between two timestamps begins no run. `AFeed.ExpectedToFailWithFewTimestamps*` shows it, and no cure was tried. On one seed of 90, a recorder that never stopped skipped a picture that came one frame too late after a stall, as it does those of a higher rate.

**Cost.** One optional field in the cursor, which 4.0.0 ignores.

**Tests.** `ACutter.ThatRestartsFromItsSpoolAnywhereRecordsTheSamePictures`, `ACutter.ThatWasAwayAsTheClockWentBackRecordsNoOldPictureAgain` and `AFeed.WhoseClockGoesBackALittleKeepsTheSoundOfBothSidesInABacklog` failed before. On real processes both cases now have all 1,000 pictures.

**The sound, later.** `PictureTimer` now notes a timestamp that comes over 0.1 s before the time that the pace gave, and the pictures from there on take the sound from after the jump. The test has lost its mark. If a jump falls between two timestamps, nothing says at which picture, so those up to the next one keep the old clock.
