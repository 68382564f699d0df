# The shorter path writes slates for what its twin has yet to hear

**Found by** a tester (a model), on real processes.

**How it showed.** One feed came by two paths, 2.5 or 4 s apart. A dropout of 2 s on the shorter one lost 53 frames that the twin heard afterwards. At 1.5 s apart none was lost. `kvod status` was failing with `feed_incomplete`.

**Cause.** A recorder with a flawed block waits under 3 s, so that viewers at the edge do not stall. The twin has not heard the block by then, and its bid is the same as that of one which has lost its feed.

**Weighed, and not built for lack of time.** A bid could say that its recorder hears the feed, and has yet to come to this block. The other would then wait, and the edge would stall for the paths' difference. A longer wait for everybody would stall the edge at each true dropout.

**Test.** `Turn.ExpectedToFailAWriterWithADropoutGoesAfterATwinWhosePathIsMuchLonger`.

**Cured** by [mends, and a measure of each path](a-gap-is-mended.md). `Trail.ADropoutOnTheShorterOfTwoPathsCostsNoPicture` has replaced that test.
