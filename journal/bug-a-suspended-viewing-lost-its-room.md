# A suspended viewing lost its room

**Found by:** A model, as tester. Nine DASH apps filled a node, and their gateway was stopped cleanly for 3 s. Nine newcomers were admitted, and five of the first nine then had no film. A kill of the gateway did no harm.

**Cause.** A suspended session said the same goodbye as one that had quit, so its room was freed. Its grant then let it back in unjudged.

**Fix.** The goodbye says that the viewing may return, and the node treats it as a box that has fallen silent. One that never played, or whose viewer has left, frees its room at once.

**Cost.** A player that vanishes keeps its room for 3 minutes more, as a dead box does. A longer pause with no connection is the known case of a box that comes back late.

**Test.** `KeptRoom.IsASuspendedViewingsUnlessItsViewerHasLeft`, which failed before.

**What the fix broke.** A model, as a tester, filled a pair with plain DASH players, which then left. Newcomers were told that the service was full for 177 s more, beside no session.
A plain player that has left asks for nothing, just as a paused one does, so one of the two promises must give. We kept the fix, since the old bug left admitted viewers with no film, and this one only delays newcomers, as a box that is unplugged does.

## A second look

An engineer (a model) weighed three rules that might keep both promises, and built none.

| Free the room | Why not |
|---|---|
| When the player has closed its connections | One that is paused behind a proxy has none |
| When it also gave up a request | Every player seems to do so when its proxy dies, which is the first bug again |
| For a newcomer, until the viewer returns | Then the newcomer is an admitted viewer with no film |

So the room is still kept, and `PlayersRoom.ExpectedToFail*` shows it. `kvod status` now says "room kept for 9 who may come back" beside a node's viewers, and `kvod_absent_viewers` has the same count.
`test_status_tells_of_room_that_is_kept_for_a_player_with_no_session` failed before.
A node that hears no box at all cannot tell an idle evening from a power cut, so it keeps the room, and says so, until 3.5 s after the next opening.
