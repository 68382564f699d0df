# An RTSP URL kept giving a replaced film

**Found by:** A model, by reading.

**Cause.** A player brings back only its URL, so the gateway keeps its grant until a `TEARDOWN`. The grant names an edition. After a crash of the player, the URL meant that edition for 12 hours.

**Fix.** If a newcomer could open the new master by that URL, the player gets it, as a rebooted box does. One whose first `PLAY` names a time keeps the old, since its time is in that one.
Always giving the new master would move such a player by the masters' shift, and shut out one whose token has expired.

**Cost.** `DESCRIBE` comes before the `PLAY`, so it gives the new master's length to both.

**Test.** `test_an_rtsp_url_gives_the_new_master_unless_its_player_goes_on_at_a_time`.

**My first version** took any film of that name for the new master, so a model that tested it got next week's programme in mid-film. It must now be the same film.
