# Room that was kept for a screen was given to others

Found by a model that tested real processes, after [the first cure](bug-room-was-not-held-for-one-viewing.md).

| How it showed | Cause | Test |
|---|---|---|
| Ten viewers in a full group of 40 streams were refused a larger film, and later went back to their own. Up to 50 streams were leased, and all 25 neighbors lost film | The old session's room was freed before the new film was judged, but its grant stayed open | `KeptRoom.OutlastsARefusedChangeOfFilm` |
| Twenty viewers of one stream lost power beside fifty of a quarter. When they came back, up to 53 of 40 were leased | A silent box was kept the mean viewer's room | `KeptRoom.IsTheSilentBoxsOwnThoughOthersTakeLess` |
| While a group lacked multicast, ten unicast viewers rebooted. None had a picture 30 s later | In a shortage every arrival queued behind the crowd, which took the room that it had freed | `KeptRoomInAWideStreet.*` |

**Fix.** One rule replaces the cases by standing. A session that is replaced leaves an absence, as a silent one does. The absence is at least what the session freed.
It ends only when the screen's next session is given room, and that session is judged for the difference. In a shortage it is kept from controls too, and one that holds a whole stream lets its box pass the queue.

The first two tests fail on the old code. The third fails with that last clause taken out.

**A cure that failed.** I first ended the absence whenever its screen was booked. A session is booked once more as it closes, so no room was kept at all.

**Not taken.** Ending the old grant at the refusal would close the hole for good. But a viewer who is refused one film would then be refused the one that they were watching.

**Cost.** A refused change of film keeps its old room from newcomers for up to 3 minutes.

**Left.** After those 3 minutes the grant still admits its box unjudged, as it does after a long power cut. A lone node keeps no absences.
