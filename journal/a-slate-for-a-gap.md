# A slate for a gap

Stock players have no way to be told of a gap. A tester, a model, tried eight kinds of answer on five players. Errors, marks in the playlist, metadata and subtitles were each ignored by some or fatal to others. Only a picture with the lost timestamps reached the viewer in all.

It is one fixed picture of 640 by 360, drawn from a few rows of dots and encoded once by x264. The uncompressed key frames that `watch` uses for splices would be 350 KB each at that size.

In HLS the whole segment is the slate, even if only one of its blocks is lost: hls.js takes the picture's format from a segment's start. So up to half a second of good film goes with it. Over RTSP only the lost frames do.

At first the slate's continuity counters were its own, and VLC threw away the last good picture before it. With that join mended, it threw away the key frame after it. Now they follow the segment that the player had last, and packets of zeros bring them round to the next block's.

## The slate's size

The slate was always 640x360. RFC 8216, 4.3.2.3, wants a change of encoding marked with `EXT-X-DISCONTINUITY`, but a player reads the playlist of a film once, long before any gap.
Marking every segment would reset the decoder each second. So the slate now has the film's size and pixel aspect. The catalog holds neither, and the first key frame that a gateway packages of a title is decoded to learn them.
