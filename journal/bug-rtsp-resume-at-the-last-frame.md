# An RTSP player that resumed at the last frame never finished

**Found by** a tester (a model), on real processes. 4.0.0 has it too.

**How it showed.** A shorter master had cut the tail that a viewer was in, so the place was the last frame. Each opening with `&start=saved` gave that one frame, and the film was never saved as finished.

**Cause.** A film is finished if the player's receipts have come near its end. No receipt comes within one frame, so the whole film counted as missed.

**Cure.** A play that starts within the film's last 2 s needs no receipt. To take the start for a receipt would have been shorter, but a player behind a firewall would then finish the last 15 s without seeing them.

**Test.** `test_an_rtsp_player_that_resumes_at_the_last_frame_finishes_the_film`, which failed before.

## The cure finished a film that nobody saw

Another tester (a model) had a player go on at 27 s in a name that had passed to a shorter film. It got that film's last frame, and the film was saved as finished. Only a play that names no time now finishes without a receipt. The last part of `test_an_rtsp_url_keeps_a_renamed_film_only_while_its_viewing_is_open` failed first.

My first try looked for a frame beyond the end, but the admission had already cut that back. The tester's own script still fails, since its film lasts 10 s, and the last 15 s of any film need no receipt. With a film of 20 s it failed before, and passes now.
