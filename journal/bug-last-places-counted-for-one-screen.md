# Two last places counted only for their own screens

**Found by:** Models, as testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A displaced screen was told that frame 2204 was saved. Another resumed at 2000 | Its closing save is stored as unattended, so that it cannot outrank its displacer | It ranks as a quit after unattended play does: as of the screen's place before |
| The page played to the end after a gateway's restart, and its viewer left. The film stayed unfinished for other screens | The end had closed the session, so the goodbye carried no place | The goodbye saves that place again |

The tester proposed to cap the first one's date at the displacer's opening. The save does not know that date, and the ranking needs none.

**Tests.** `Household.ADisplacedScreensLastPlaceCountsForTheOthers` and `Viewing.ThatCameBackAndFinished*`. Both failed before.
`Saves.ASmallerPlanTakesBackNothing*` had expected the last save but one, and now expects the last.

**Cost.** One more place in a goodbye.
