# No pause could be ended after one server had died

Found by a model, as an independent tester of 2.0.0.

**How it showed.** With one of three servers dead, seven or eight of nine viewers who paused for 3 s kept a still picture, while the survivors sent 35 of 60 streams.

**Cause.** The survivors went on keeping room for a failure beside the streams that the failure had brought, so they were over the ceiling for controls.

**Fix.** A still picture that has been denied once asks as a failover does. Access nodes also tell the servers when they have lost one, and from then until its room fits again a server keeps that room from newcomers only.

**What failed, and wrong guesses.** Counting the streams that came as failovers would not last: each jump replaces one with an ordinary stream, and the room would close again. Opening the room whenever a server is over its ceiling would let one play out of a pause hand all of it to a storm.

**Cost.** None with no failure.

**Test.** `tests/scenarios/old-bugs/pause-stuck-after-a-server-died.toml`: 24.7 s and still waiting before, 20 ms now.
