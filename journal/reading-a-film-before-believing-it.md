# Reading a film before believing it

**Problem.** Ingest probed a file's first seconds, built one `ffmpeg` command from them, and published what came out. Of 25 small films of
ordinary kinds, judged by what a viewer would see and hear, it got 2 right, and most of the rest exited 0. The faults had one cause: what a
film is cannot be known from its opening, and nothing compared the result with the source.

| Option | Why not, or what it costs |
|---|---|
| More options on the one command (on paper) | It maps streams and fixes the output format at the start. New PIDs, a late track and a second colour matrix are out of its reach, and it must judge a stray timestamp before it has seen the next |
| One command for each stretch, joined afterwards (on paper) | Cutting by time needs the very timestamps that are in doubt, and every join restarts two encoders |
| **Decode it all first, then convert through FFmpeg's libraries** | Built. The figures are below |

The survey keeps 24 bytes for each frame: its time, duration and place in the file. Repairing the clock is then a plain function over arrays that can
look ahead, and the second decoding only looks up each frame's time. Each stream is read through a demuxer of its own. MPEG-TS hands over the last pictures
of an abandoned PID only at the end of the file, and one shared demuxer would have had to lose them or hold the whole film.

**What it costs** (run, once each, on a loaded 32-core machine; 10 s of 1080p25):

| | Before | After |
|---|---|---|
| Films right, of the 25 | 2 | 25 |
| Encoded: CPU, wall | 10.1 s, 4.3 s | 14.0 s, 5.9 s |
| Copied: CPU, wall | 0.2 s, 0.3 s | 3.7 s, 2.1 s |
| Starting `kvod`, which now loads libavfilter | 61 ms, 40 MB | 87 ms, 52 MB |

A copy is now decoded twice, to learn each picture's checksum and to prove it. That is what catches parameter sets that change in an MP4 and are not
repeated: the copy gets the header's stale sets, fails the check, and is encoded instead. There is no code for that case. One thing was given up: a
decoder that crashes now ends the whole `kvod ingest`, not one film. Nothing half-made is published, and a repeat skips what was done.

**Wrong guesses**, each found by films made after the 25 passed:

- *Let the resampler stretch away any error.* Joined reels overlap by one AAC frame, 21 ms. Stretching that out bent the pitch by 0.3% for seconds, and a tone
  of 800 Hz measured 16% of its level. The survey now takes the median drift of 15 stretches, which ignores steps, and allows one and a half times that.
- *`idet` knows interlace.* It called 102 of 102 frames of progressive bars, rolling two lines a frame, bottom field first, and a small test pattern was
  deinterlaced to twice its frames. A frame now counts only if brightness also zigzags down six lines.
- *`bwdif` is the better deinterlacer.* On stripes that spell each field's number, 12 of 120 came out as a neighbour's. `yadif` got all 120.
- *FFmpeg's best-effort timestamp is the time to show.* In AVI it is late by the decoder's delay, which put the sound 80 ms early with B-frames.
- *The timestamps alone give the rate.* Theora leaves out repeated pictures, so a still screen looked slow, and a flash of 0.2 s was lost.

Telecine that is in the pictures is shown field by field at 59.94, not undone. Matching fields and dropping one frame in five would damage any true video
in the same film; this was not tried.
