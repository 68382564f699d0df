# Six rows that no change of kvod can cure

A model went through the known losses and wrong answers of the store, its clock, the catalog and Shaka Player. Four were cured:
[a copy's word](a-copy-waits-for-the-third-member.md), [a block's date](guards-remember-the-date.md), [sound and bookmarks](nothing-of-a-delivery-is-guessed-or-dropped.md).
Here is the argument for each of the others. Each keeps its test, which is expected to fail.

## 1. A resumed snapshot of a member's memory loses a save

**It takes three faults, one on each member.** C is cut off and misses the save. B acknowledges it, and then goes back to a snapshot of its memory. A, which has the only copy, is away when B and C meet.
The store promises to survive any crashes and pauses with one *disk* that is empty, old or damaged. There the guard runs first, and waits for A. A process whose memory goes back is not among those faults.

**Each of the three is needed.** Without the snapshot it is plain Raft. If C has the save, it has the longer log and B cannot win. With A there, `OneBadMember.ThatGoesBackInTimeBehindItsGuardAnswersNothingOldAndLosesNothing` passes.

**Nothing can tell.** Take the history in which B was only paused at the instant of its snapshot, and A saved nothing. B and C then have the same bytes, in memory and on disk, and must serve, since only one member is down.
A clock that has jumped would show a pause in both. So a cure must stop the store whenever one member is down and another has been paused, even for an instant that no clock shows.
[Four cures were weighed](what-two-members-cannot-know.md#a-snapshot-of-memory), and one tried.

Test: `ResumedSnapshot.ExpectedToFail*`.

## 2. A wrong clock misdates records at a cold start

**It takes four things at once:** an access node's clock is wrong; that node starts; it has heard neither two members, nor one that agrees with it, since it started; and under two servers answer it.
So at least two members of three are out, which is an outage of the store, and so is every server but one. With a second server, `Outage.OfTheStoreAtAColdStartLetsNoWrongClockMisdateARecord` passes.
A trial cluster with one server needs only the first three.

**Nothing can tell.** The node has two dates, its own and one server's. The history in which the server's clock is the wrong one gives it the same two. A box has no date but a node's.

| Cure | Why not |
|---|---|
| Believe the server | It moves the bug to the server's clock, which then misdates every node's records |
| Refuse viewers until the date is known | Play is promised without the store |
| Correct the date afterwards | It is part of the record's name, by which billing knows a line. [That was built, and billed twice](bug-wrong-clock-lost-a-record.md) |

**What is wrong** is the record's dates, by the clock's error. No record is lost or doubled, with errors of an hour or 60 days either way: `Outage.OfTheStoreAtAColdStartLetsNoWrongClockLoseOrDoubleARecord`.

Test: `Outage.ExpectedToFailOfTheStoreAtAColdStart*`.

## 3. A catalog's first licensed movie comes before its sidecar

**Nothing can tell.** The command is `kvod ingest film.mp4`, its folder has that file alone, and no film of the catalog has a window. That is the README's first ingest, byte for byte, which must publish the film. The two differ only in a file that does not exist yet.

Every sign that does exist refuses the film: a window on any other film of the command or the catalog, an empty or partly copied sidecar, and a package nearby that lacks its movie. A sidecar that arrives during the ingest refuses it too. One that arrives later closes the film at the next ingest.

| Cure | Why not |
|---|---|
| Refuse every film with no sidecar | A folder of plain films must ingest |
| Wait a while for one | No wait is long enough, and every plain film would pay it |
| A setting that demands sidecars | It would have to be off by default, so it cures nothing |

Test: `Decisions.ExpectedToFailACatalogsFirstLicensedMovieWaitsForItsSidecar`.

## 4. An old sidecar with a new date adds a label to a title of 3.0.0

It takes a title that an old release gave sidecars without noting them, and a copy of one of those sidecars whose date was not kept.

**Nothing can tell.** In one history the sidecar with the label `kids` was applied under 2.0.0, superseded, and copied back today. In the other it was written today. The old release stored nothing of it, so the catalog is the same, and so are the file's bytes and date.
A package's revision does tell, and is heeded. So is any sidecar that was noted, or that kept its date.

**Tried: adding no label in either history**, as is done for windows. The test below then passed, and `test_a_sidecar_that_is_delivered_after_the_upgrade_is_applied`, which is the second history, failed.
A sidecar that moved a title from `basic` to `kids` left it with no label, so that no label's token opened it. That would follow every change of category, for the life of each old title. The change was dropped.
To refuse the sidecar would be no better, since it may also end the licence.

**What bounds it.** Ingest names each label that it adds, the window is never widened, and a label that the operator then takes away stays away.

Test: `Decisions.ExpectedToFailOnlyTheOperatorAddsALabel*`.

## 5 and 6. Shaka Player's own faults

Neither comes from what kvod sends. Shaka Player 5.3.8, in Chromium, was given films that FFmpeg had packaged, from Python's plain file server, with no kvod running. Each case was run once.

**Subtitles that are first chosen after the last video segment is buffered.** The player makes its text engine when a track is first chosen. By HLS that engine holds all text back until a video segment is appended (`TextEngine.appendBuffer`, `MediaSourceEngine.appendBuffer`), and none follows.
So it is the last seconds of any film, and all of a very short one. In a film of 4 s:

| The playlist has | Cues | After the app selects its variant again |
|---|---|---|
| What kvod sends | None | Right |
| `DEFAULT=YES` | None | Right |
| `CLOSED-CAPTIONS=NONE` | None | Right |
| A track of captions that does not exist | Right | Right |

The last makes the engine early. It would offer every viewer of every player an empty track, which is a wrong answer to many for the sake of a few. The manual gives the app's cure, and DASH has no such fault.

**0.1 s is skipped when the device holds the player up.** With the browser's audio stopped for 3 s, `video.played` had two ranges by default, and one with `streaming.stallSkip` at 0.
The player seeks within film that it already holds, by a setting that no manifest or header carries. The promises are for what kvod sends and its own players show.

Tests: `test_shaka_player_has_a_subtitle_at_its_time`, `test_shaka_player_skips_no_film_while_its_device_holds_it_up`.
