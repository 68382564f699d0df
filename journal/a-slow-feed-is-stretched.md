# A slow feed is stretched

**Problem.** The live edge is a constant phase of the cluster's clock, and an encoder has a crystal of its own. MPEG allows it 30 ppm, which is a second in nine hours, and a software encoder may be far worse.
A slow feed's pictures came later and later, until a block ran dry after its 1 s of patience. The title then had a second of slate and silence, in a programme of which nothing was lost.

| Considered | Verdict |
|---|---|
| Move `live_since` to follow the feed | The recording is perfect. But boxes play by their own clocks, so all who sit at the edge use up their leads together. It also moves DASH's start time |
| Repeat a picture and its sound | 40 ms of sound is heard twice |
| Hold kept pictures for a whole block | No encoding, but half a second of silence |
| Repeat a picture, and slide the sound by a sample in each frame | Chosen. It is what a broadcaster's frame synchronizer does, less the resampling |

The cursor carries the stretch, so either recorder can cut any block of it. The sound's clock slides by 2 ticks a frame, which is 555 ppm at 25 fps. The pictures' clock moves by a whole frame at the halfway point, so the two are never over half a frame apart.
One sliding clock for both would have been shorter. But timestamps that are rounded to a millisecond would then flicker across the boundary, and each flicker drops a picture.

Kept groups no longer fit the blocks after one repeat, so their stretch is a whole block long, and is encoded. That is costly enough that it must not begin by mistake.
A recorder that was paused finds a second of pictures late, so it takes a minute in which every block has a picture that is 0.5 s late.

A fast feed is left alone. To keep up with it the recorder would have to drop frames, and falling behind loses none.

`layout_test.cpp` lays out six hours at 60 and 400 ppm, with 0.3 s of jitter, at three frame rates: every picture is shown, and none more than twice.
