# Players that cannot splice

## The problem

A box joins several streams and starts on an exact frame. Browsers and RTSP players expect one
stream. The gateway runs a real box for each, so they share streams and keep the promises like any
other viewer. What was open was the form in which the frames should reach them.

## The browser

The choice was between fragmented MP4 through Media Source Extensions, and bare frames through
WebCodecs. The gateway's side was drafted for MP4 first, but never run, so there are no figures for it.

With MP4 the video element has a buffer and a clock of its own, which must be kept in step with the
box's; and a start inside a block needs the rest of that block encoded again. With WebCodecs the page
decodes the earlier frames of the block without painting them, and shows each frame 150 ms after it
arrives. In the test, a jump to frame 2003 shows 2003 first, and no frame is lost across a pause.
The price is that browsers offer WebCodecs only on loopback or over HTTPS.

## RTSP

Cable boxes take MPEG-TS in RTP. `kvod watch` writes MPEG-TS whose clock never jumps, but a player
that has asked for a time expects timestamps to match. So each `PLAY` with a `Range` starts a new
stream whose clock is the film's position. It starts on a key frame, which needs no encoding, and
the player drops what comes before its target: `ffmpeg -ss 40` gives frame 1000 first.

A session lives as long as its connection, rather than by keep-alives. That makes a pause of any
length safe whatever the player sends during it, and leaves no session id worth stealing.

Two failures in testing were not the gateway's:

- GStreamer never resumed after a pause. Its trace showed that it sent no `PLAY`. The test's sink did
  not keep to the clock; with `sync=true`, as in any real player, it resumes on the next frame.
- FFmpeg reports one corrupt packet at a seek. Its timestamp is from before the seek, and the
  pictures that come out are all right.

## A slow reader

Dropping frames would break the promise of no silent gaps, and queueing them has no bound. The
gateway presses pause instead, and play when the queue is empty. The box's pause already keeps its
reservation and its place. `TCP_NOTSENT_LOWAT` keeps the backlog in our queue, where it can be seen.

## Cost

100 RTSP players over TCP, on a 1080p film of 3.6 Mbit/s, took 0.74 of a core and 1.5 GB at the
gateway, with each player getting the full rate. Every box on one thread and all muxing on others
keeps one player's work from delaying another's box. The limit of 500 players has not been run.
