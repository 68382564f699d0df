# An RTSP URL gave yesterday's film again

**Found by:** A tester (a model). A player saw "News" to its end, and hung up with no `TEARDOWN`. Another film then took that name, and the same URL played and billed the old one. 4.0.0 gave the new one.

**Cause.** Two cures met. [One](bug-rtsp-at-the-ends.md) keeps a URL's grant beyond the film's end, and [the other](bug-rtsp-url-kept-an-old-master.md) lets only a new master of the same film take its place.

**Fix.** The book of passes notes that a viewing has reached its end. Its grant then no longer counts, once another film has the name.

**What failed.** I first dropped the grant at the end, as 4.0.0 did. That turned `test_an_rtsp_player_that_reached_the_end_keeps_its_grant`.
The second cure treated the other film as a new master. Another tester (a model) then got yesterday's film by a `PLAY` with a time, or when today's was protected, and 403 when only yesterday's was.

**Left.** A player that vanished in mid-film keeps its own film by that URL until its grant ends, on purpose.

**Test.** `test_an_rtsp_url_means_a_new_viewing_once_its_film_has_ended`, which failed before.
