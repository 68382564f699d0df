# Fitting a real film into one stream

**Problem.** Reservations count streams, and budgets hold over any second. A real film's rate varies,
and MPEG-TS and every audio track add to it. One film that runs over makes a full server break its
budget. These options were weighed on paper, for 6,000 kbit/s and one stereo track; only the last was
built.

| Limit | What is left for pictures | Drawback |
|---|---|---|
| The film's average | About 5,600 kbit/s | Nothing holds over one second |
| Every block of 0.48 s | About 3,000 | An encoder may spend its rate plus its whole buffer in any window, and a key frame needs a large buffer |
| Every run of blocks nearest to a second | About 4,300 | A sustained busy scene gets less than the stream could carry |

The encoder's buffer is 0.22 s of the rate. No frame can be larger than the buffer, so every key frame
is under 1/4.2 s of a stream, and the scan track can be the play track's own key frames. There is no
second encode, and play after a scan goes on from the very picture that was shown.

**The packer trusts nobody.** It checks each frame and block as it passes, whoever made it. That also
answers whether a film "already fits" without reading it twice: ingest copies it, and at the first
broken rule throws the work away and transcodes. A film that breaks a rule near its end wastes one
copy. A test feeds it a second of calm and a second of noise in turn, and measures the exported film.

**A file that is cut short** but has its index at the front is harder to refuse than one without.
Headers are often a little wrong, and decoders complain about sound broadcast captures, so ingest
refuses only when the film is short of its declared length *and* FFmpeg complained.

**Sound in step.** Every awkward film beeps on each second, and a test measures the beeps against the
pictures after play through the cluster. Several came 25 ms early. FFmpeg's frame-rate filter moves
pictures to multiples of the frame time counted from the earliest *stream*, and leaves the sound where
it was. That is half a frame at worst, which for a film of two frames a second measured 198 ms. Ingest
then delayed the whole input until the first picture lay on a multiple. It has since come to
[keep the clock itself](reading-a-film-before-believing-it.md), counted from the first picture.

The same test also showed a beep 55 ms early. That one was the detector's fault: it took the AAC
pre-echo, which the source file has too, for the beep. Its threshold went from 1.8 to 2.4 times the tone
(a beep is 3 times); the limit of 45 ms did not change.
