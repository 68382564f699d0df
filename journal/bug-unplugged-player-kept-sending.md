# A test's unplugged player kept sending

Found by a model, while it tested other fixes. `test_a_player_that_vanishes_frees_its_screen` in tests/test_viewings.py failed in two runs of three: a session outlasted 70 s.

**Cause.** The test's fault. `unplug` drops only what comes in. If the gateway had not yet acknowledged the last request, the player's kernel kept sending it, at about 13, 26 and 52 s, and each copy told the gateway that the host was there. `ss` showed the request unacknowledged in both failures.

**Fix.** `unplug` first waits until all that was sent is acknowledged. The test's limit and verdict are the same.

**Cost.** None to the product. A host that can send but not hear keeps its screen for longer than one that has vanished, and no test covers it.
