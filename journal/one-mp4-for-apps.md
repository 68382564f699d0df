# One MP4 for apps, and its protection

**Problem.** Two screens in five are apps. They got one clear MPEG-TS variant, so DASH players could not play, and any subscriber could save a clear copy. [The manual](../docs/apps.md) says what they get now.

## Where the fragments are made

| Option | Verdict |
|---|---|
| At ingest, as a second asset | Doubles every disk, and splits each crowd between two streams. Protecting a film would take a new ingest |
| A session for each container, with a cache of its own | Any URL of a viewing may have to begin it again after a restart, so each would have to say which kind it is |
| **At the gateway, from its packages, on the first request** | Built. The box, the session class and the pacing are HLS's, unchanged. Slates and silence come for nothing, as they are packages too. It costs a second copy while a block is among the cache's newest |

## Who writes the boxes

We meant libavformat to write all of them. Debian 12's has no `cbcs` muxer, so `senc` and `sinf` had to be ours in any case, and adding them to its `moof` would take more code than the five boxes of a fragment do.
So it writes the header, where each codec's set-up is the hard part, and we write the fragments.

`cbcs` must begin exactly after each slice's header. FFmpeg's parser of those is private, and GStreamer's would bring its framework into every node, so we wrote one for H.264 and one for HEVC.
A test holds each slice's clear bytes to what FFmpeg's `trace_headers` prints. Decrypting cannot show such a mistake, since FFmpeg and Chromium just follow `senc`.

Times are the film's own, in ticks of which a frame has a whole number, with negative offsets for B-frames. So there is no edit list, and nothing to drift.

## Keys

- **One scheme for each film**, and not one for each request. That keeps one key out of two modes, and a vendor's header names the scheme anyway.
- **Each `cenc` sample has a random IV.** A block's number would not do: editions, tracks, trick play and slates all share the film's key.
- **No ClearKey licence for a vendor's key**, unless its file names ClearKey. Otherwise any subscriber could ask the gateway for a studio's key.
- **The box refuses**, and not each protocol. A gateway's own copy of the catalog may be old or missing, so the access node says that a film is protected, and a box whose owner passes film on in the clear goes no further. That also comes before any admission, so the refusal displaces nobody.
- **A segment's name has a hash of the keys.** Their ids alone would not do: a tester corrected a key under its old id, and new viewers got the cache's old ciphertext. A player that comes back after a change of keys gets a 403, and not noise.
- The vendors' headers lie in the catalog, which at 12 KB for each of 60,000 films would be 700 MB on every node. As attachments they would cost nothing there, but no protected film could resume while the store is down. We chose the resume.

## Wrong guesses

- A header can be made from any block, we thought. But a track that has ended has only stand-in silence, at a guessed rate. The box now looks in the middle of the film.
- In fragments, FFmpeg's muxer does not strip ADTS by itself. And its option `fflags` replaced our flag for custom I/O, so it freed our buffer.
- FFmpeg 5.1 decrypted our fragments wrongly from a file, and rightly from the same file with `-seekable 0`, or by DASH.
- Chromium lets no script read a picture that came by EME, even with ClearKey. The tests count presented frames, and read the number from a screenshot.
