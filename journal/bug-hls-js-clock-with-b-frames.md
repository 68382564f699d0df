# With B-frames, hls.js's clock is two frames ahead

**Found by:** A model, as it made ingest [keep a master](keeping-a-master.md).

**How it shows.** Frame 200 is on the screen when `currentTime` says 202. No frame is lost, and a resume is two frames early at most.

**Cause.** hls.js gives the playlist's time to the first picture's decoding, which B-frames put before its showing.

**What did not work.** Each was run once with hls.js 1.7.5, on static segments that FFmpeg made. The figures are frames ahead.

| Change | From the start | From 8 s |
|---|---|---|
| None | 2 | 2 |
| The first segment is listed two frames shorter | 2 | 0 |
| The first segment that is fetched decodes no picture before its first is shown | 1 | 2 |
| Every segment does | 1 or -1, and a fifth of the pictures unreported | 0 or 2, and the same |

The shorter segment would make the clock depend on where play began, and every playlist wait for a block of film, since a title does not say how early it decodes. So it was left out.

The script that came with [one session class](one-session-for-every-player.md) subtracts the delay.
