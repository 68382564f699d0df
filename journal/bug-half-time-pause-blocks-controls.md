# A crowd's pause kept the others' controls waiting on an idle node

Found by a model, as an independent tester of the fixes for 3.0.0.

**How it showed.** 120 viewers shared one stream and 68 paused. The others' jumps waited until the run ended, while the hub sent 2 of 140 streams.

**Cause.** Once most viewers are paused, too few play to tell how much they will share, so each counts for a whole stream. That reserve was kept from controls, and could exceed the node's budget.
So could the standby of a stream each for the first 40 s.

**Fix.** Neither keeps more than half of a budget from controls. Newcomers still leave all of it.

**What was not done.** A better guess at what paused viewers will share would still have had no bound. Keeping nothing from controls would leave a lone node, which has no room for a failure, with no room to end a pause.

**Cost.** Where paused viewers really need more than half of a budget, controls can take some of it, and the last to play again then wait. This was not measured. In the test the longest jump fell from 70 s to 88 ms (simulated).

**Test.** `tests/scenarios/old-bugs/half-time-pause-blocks-controls.toml`. The checker passed it with the bug, so its target on the longest control is what judges it.
