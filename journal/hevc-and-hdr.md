# HEVC, 4K and HDR

## The problem

Every 4K HDR master became 1080p H.264 in SDR. Keeping its pictures is easy. But kvod also makes pictures of its own: to begin inside a group, for scans, and for slates.
Those must be in the film's codec and keep its tags, or a decoder fails and a television changes its mode. And a box of 3.0.0 would have shown nothing, with no word of why.

## An exact start inside a group

We first did as for H.264: uncompressed pictures (PCM) for `kvod watch`, and a lead-in by x265 for RTSP. That is in commit 2596dbb2, with a closed form of the arithmetic coder that PCM needs.
It was right, and far too slow in 4K. Now the whole group is sent, and the pictures that the viewer did not ask for are marked as not to be shown (`pic_output_flag`).

Run on a busy machine, built at -O1, starting at the second picture of a group of 25, in 4K of 10 bits at 14 Mbit/s:

| | Pictures of our own | Hidden pictures |
|---|---|---|
| `kvod watch`: processor time for that second | 7.6 and 8.0 s | 0.14 s |
| Its output | 385 MB | 1.9 MB |
| RTSP: the answer to `PLAY` | 5.4 s, with pictures that are only close | 0.04 s, with the very pictures |

We had wrongly guessed that hiding needs a parser of whole slice headers, since a header is padded to a byte at its end, and one more bit moves that.
But a picture parameter set may also declare 7 extra bits that decoders pass over. With them each header grows by exactly a byte, and only its first fields need be read.
Encoders are to use at most 2 such bits, and decoders must take any number.

Hidden pictures are decoded 4 ticks apart. With 1, FFmpeg warned of a discontinuity. If a stream begins with most of a group hidden, FFmpeg guesses twice its frame rate, though each picture's time is right.

## What else we chose

| Question | Options | Choice, and why |
|---|---|---|
| x265's open groups (CRA) | Keep those that decode alone; encode them | Keep those with no leading pictures, marked as broken links (BLA), which changes one byte of each slice. Left as it is, a CRA picture goes on numbering from the pictures before it, which after a jump are others |
| Light levels | Trust the master to repeat them; pass them to x265; write the two SEI messages ourselves | Ourselves. One piece of code then serves kept, encoded and shrunken pictures, and levels that only the container has |
| A master that must be encoded anyway | Always HEVC; only if asked; if `max_bitrate_kbps` is over one stream | The last, and `--codec` overrules it. An operator who changes nothing gets titles that all boxes play, unless the master itself fits |
| Who refuses | The box, from the description; the node, from what the box says | The node. A box of 3.0.0 says nothing, which means HD H.264 in one stream, so there is one path |
| The code for a box of 3.0.0 | A new one; `NOT_ALLOWED` | `NOT_ALLOWED`, with the reason. It takes a code that it does not know for "try later" |
| The web page | Ask WebCodecs; refuse HEVC | Refuse it. Debian's Chromium has no HEVC, so the other path could not be tested |

## A slate made the gateway look full

After a block of a 4K title was dropped on purpose, the gateway refused the next newcomer, twice running. HLS's slate has the film's size, and x265 took 4 s of a gateway's thread
for two such pictures with x264's settings. HEVC needs only one, and with the largest coding units it takes about 0.3 s, once for each size.

## Left

- Hidden pictures were tried only on FFmpeg's decoder, and on no television's.
- Apple's players take HEVC only in fragmented MP4, and none was tried.
- `CODECS` names the highest level that such pictures may have, and not the stream's own.
- HDR10+ is lost in an encoding or a shrunken scan picture, and Dolby Vision always.
- H.264 has no such flag, so H.264 in 4K still starts inside a group with uncompressed pictures, of 12 MB each.
- A recording is always H.264.
