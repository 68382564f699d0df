# A browser that had left an HLS film still counted as a screen

Found by a model, as an independent tester of 2.0.0. On the page's plain player, it did for up to 10 minutes.

**Cause.** Browsers keep idle connections, which the gateway takes for a pause.

**Fix.** The page has its video element play the viewing that the page itself opened, and says when it leaves, and where. It can then ask why that viewing stopped, too, where it used to guess. Other sites' players still cannot say that they have left.

**Cost.** One session fewer for each film.

**Test.** `test_the_plain_player_says_when_it_leaves_and_why_it_was_stopped` in tests/test_web_faults.py.
