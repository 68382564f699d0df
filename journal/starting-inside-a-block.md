# Starting play inside a group of pictures

**Problem.** A jump is exact to the frame, but a player can begin only at a key frame. Our own box can
decode the earlier frames and hide them. FFmpeg, mpv or an RTSP client shows whatever it is sent. In
normal play the pictures that they decode must be the asset's own.

**First try: encode the rest of the group with lossless x264** (`crf=0`). It looked safe, and FFmpeg
decoded the result with no warning. But the test that compares every decoded picture's checksum with
the asset's failed: with one decoding thread 39 of 295 pictures differed, and with several, many more.
With one thread, those that we looked at were the asset's *own untouched* frames after a splice.

Lossless H.264 needs the High 4:4:4 Predictive profile. Our guess, which we did not confirm in its
source, is that FFmpeg 5.1 keeps tables from the first parameter set that it meets when a later one
changes the profile but not the picture size. Either way, a stream that changes profile was not safe
even in the most forgiving decoder. That version is `src/playout/reencoder.cpp` as of commit c5bc50d.

**Choice: uncompressed macroblocks (I_PCM).** They are exact by definition, and stay in High profile.
No library that we use will write them on demand, so `raw_picture.cpp` writes the few headers itself.
The same test then found all 295 pictures exact, across 30 splices.

They cost 3 MB a picture at 1080p, for under half a second after a jump. That suits a pipe to a local
player but not a network, so the RTSP gateway at first encoded those frames with ordinary x264 instead,
and they were then close rather than exact. That did not last: 200 players that resumed within 2 s froze
the others for 2 to 3 s. Since an RTSP seek starts at a key frame anyway, a resume now does too, under
half a second early, and the gateway has no encoder. With 200 such resumes, a bystander then waited 47 ms at most (run).

**Sound** is cut at whole AAC frames of 21 ms. Butting runs together would let the error grow with each
splice, so the output keeps its own audio clock, and drops a frame or adds a silent one when the
pictures are over three quarters of a frame away from it.
