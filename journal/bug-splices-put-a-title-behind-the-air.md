# Splices put a title behind the air

**Found by** a model, as a tester, on real processes.

**How it showed.** A kept feed had 18 splices, each to a clip with its own clock. The title lacked its last 9.2 s. After ten splices, one recorder's restart skipped 3 s with no slate.

**Cause.** At each jump of the clock, kept pictures waited until their groups fitted the blocks, and that time was never made up. A recorder that lacked the next pictures then took a later clip, which had arrived by the block's time, for a jump. It filled more of the block than its waiting twin, and so won the bid.

**Fix.** The wait is skipped if it would put the title over a block and half a second behind. A jump that follows a pause of over a quarter of a second keeps that pause, however far behind the title is. A recorder that has just joined yields to one that has any of the block.

**Cost.** From a splice with no wait, the feed is encoded, until a later one lets its groups fit again. The title can still end up to 1.5 s short.

**Tests.** `Layout.TheWaitsAtSplicesDoNotAddUp`, `Layout.AClipThatFollowsAHole*` and `Bids.OneThatWasNotListeningYieldsToFewerPictures`.
