# Newcomers took the streams of paused viewers

Found by a model, as an independent tester of 2.0.0.

**How it showed.** On a full cluster with no fault, three of twelve viewers who paused for 12 s could not play on, and eight after 50 s.

**Cause.** The standby lease was booked only in the budget. In a hub it was the exposure that decided admission, and there a paused viewer counted for nothing.

**Fix.** Newcomers leave room for every paused viewer, however long the pause, at the mean cost of those who play. Where more are paused than play there is no mean to go by, and each counts for a stream. See [the hub's account](one-account-for-a-hub.md).

**What failed, and wrong guesses.** A whole stream for each would refuse part of Friday night. So would counting them in the hub's test for viewers who share nothing, which Friday only just passes.

**Cost.** 85 watch where 86 did, in its test (simulated).

**Test.** `tests/scenarios/old-bugs/newcomers-took-paused-viewers-streams.toml`: 40 s before, 47 ms now.
