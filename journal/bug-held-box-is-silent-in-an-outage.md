# A box that had waited for its decoder said nothing of an outage

**Found by:** A model, looking for the cause of a browser test that failed on a busy machine.

**How it showed.** `test_a_gap_is_told_on_the_picture_itself` failed in 2 of 4 runs with busy loops on its core. With the page stopped for 5 s just before the nodes, it said "Buffering" for 15 s, and then gave up its session.

**Cause.** A box whose decoder is full for a second tells its node to stop, and goes on only when the node agrees. That wait had no deadline, and no clock that would name a gap.

**Fix.** Ten seconds of it are an interruption, as they are before the first picture.

**The test was wrong too.** Such a viewer misses no film, so there is no gap to tell. The two browser tests of gaps now freeze the nodes again if the page says "No service" with no gap. They ask as much of the page as before.

**A wrong guess.** I first suspected that the gateway counted itself full.

**Cost.** None.

**Test.** `BehindADecoder.APlayerThatGoesOnInAnOutageIsToldOfItAndMissesNothing`.
