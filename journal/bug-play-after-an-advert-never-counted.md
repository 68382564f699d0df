# Play after an advert never counted for the household

**Found by:** A tester (a model), also on 4.0.0. An app read the manifest, closed that connection, showed an advert for 15 s, and played 30 s with CMCD. The TV then resumed at frame 101, and not at 820.

**Cause.** The session ended after 10 s with no connection. The first segment opened another as a reconnection, whose play is unattended until a key is pressed. The earlier cure covered only a session that stayed.

**A cure that was undone** (e61a9f69). A gateway remembers, for 10 minutes and one for each screen, a viewing that it sent off and that left before asking for a picture. The first picture of its next session is then the viewer's own start.

**Not taken.** To tell by the request alone, since a player that starts after an outage asks just the same. Or to keep the session open, which would hold room for every reader of a manifest.

**What it broke.** The tester's script then resumed at 820. But a second tester (a model) cut an app off before its first segment, and watched on the TV to frame 852. The app came back by itself and only filled its buffer, and the TV resumed at 102.
I had taken the gateway's memory for proof that there was no outage, but the player's own line can fail too. To undo a chosen place is worse than the bug, so the cure is out.
A next try should wait until the picture moves, and date the start as of the manifest, as a late key is.

**Test.** `test_a_player_that_starts_after_its_session_has_ended_counts_for_its_household` is expected to fail.
