# A recorder that was held up lost the sound

**Found by** a model, while tracing why a check of 5.1 Opus had failed once on a busy machine.

**How it showed.** Both recorders were stopped for 6 s, as real processes. The title had all 396 pictures, but the pitch of its seconds went 1,600, 600, and then silence to the end. The codec does not matter.

**Cause.** The feed waits in the socket, and is dated when it is read. Pictures go by their timestamps, so they were used. Sound was decoded only if it had arrived within 3 s of the block's time on the air.

**Fix.** Sound is decoded as far as the arrival of the last picture that the block shows.

**Wrong guesses.** That FFmpeg takes sound which comes before its table for another codec: five codecs, joined at 40 places each, gave the same packets. That a stall or a loss within a frame upsets the Opus decoder for good: 15 such feeds that were recorded ended in the right tone.

We never saw noise again, and the output of that one run was not kept. Its check counts zero crossings, and fails on holes as it does on noise, so this bug is the likely cause, but not a proven one.

**Cost.** After a stop, all the sound of that stop is decoded at once, which by arithmetic is 0.4 MB for each second and track.

**Test.** `ARecorder.ThatWasHeldUpKeepsTheSoundOfThePicturesThatItKeeps`.
