# An ended grant chose an RTSP player's film

**Found by** a tester (a model), on real processes. 4.0.0 has it too.

**How it showed.** A player hung up in "News" with no `TEARDOWN`, and its viewing then ended elsewhere: at a second gateway, or by another film on its screen. Another film took the name. The same URL played and billed the old one.

**Cause.** The gateway reopened the title of the grant in its book, and went by the name only after a refusal. But a node admits a box with an ended grant and a valid token as a newcomer, to the title that it asks for.

**Cure.** If the URL's name means another title than its grant does, the box asks with `only_if_open`. The node then also looks whether the screen has gone on to another film, and refuses an ended grant. The gateway opens the name, as after any such refusal. An older node ignores the field.

**Weighed.** The gateway could compare the viewing's number after its admission. That misses a screen that has gone on, whose grant a node takes for open while the token is valid. To open as a reconnection misses it too, and would make the viewer's play count as unattended.

**Left.** While the store is silent, a grant's signature is believed, so the old film goes on.

**Test.** `test_an_rtsp_url_keeps_a_renamed_film_only_while_its_viewing_is_open`, which failed before.

## The cure changed a film in mid-viewing

Another tester (a model) took a player from one gateway to a second and back, with no `TEARDOWN`, and replaced the film meanwhile. It got the new master at the old time, in four runs of four. The second gateway had taken the screen's grant over under a new number, so the first one's copy counted as displaced.

An open grant for the same edition now counts as that viewing, unless the box only reconnects. `AGrantThatWasTakenOver.*` failed first. The scripts of both testers pass.

**That gave back a part of the first bug, which is open.** A third tester (a model) finished the film in the page, by HLS, or at a second gateway. Such an end keeps the grant open, so the first gateway's URL gives the old film. The node could also require that the screen's place is not finished. That was not built, and has no test.
