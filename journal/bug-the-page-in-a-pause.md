# The page was wrong in a pause, and at a reload

**Found by:** Models, as testers, in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Reloading a paused protected film displaced another screen | The plain player opened a viewing to show its picture | It waits for Play | `test_over_plain_http_from_another_host_the_browsers_own_player_plays` |
| A bookmark in a pause with no connection was refused | That guarded against taking the film back from another screen | It reconnects as the old viewing, which the cluster refuses if that is over. After the end or a displacement it still asks for Play | `test_a_bookmark_in_a_pause_with_no_connection_is_set_on_that_picture` |
| The end read as a place of 0:00:00, and a displaced tab forgot why at a reload | | It says "Finished", and keeps the reason | The two tests of those reloads |

These were changed with no test of their own: a button on the picture while the browser withholds sound, the plain player's return after an outage,
and a page that took its own late jump for another screen's.

**Cost.** A reload in play waits for one more request, for at most a second. A reloaded plain player shows no picture until Play.
