# Ingest heeds what a master says, and asks where it is ambiguous

**Problem.** A model tried 22 kinds of trouble that others have reported in public on 3.0.0. Fourteen gave a wrong result, each with exit 0.
5.1 in six mono tracks played with no dialogue, Dolby data in PCM played as noise at +4 dBFS, and two equally loud films were 11 dB apart in a browser.
A clean progressive master was deinterlaced, and one that lacked 155 of its 500 pictures passed.

Most had one cause. Ingest took what FFmpeg 5.1 hands over for all that the master says: a stream for a track, PCM for sound, a picture for a frame.

**Rule.** Ingest reads what the master says of itself, even where FFmpeg does not pass that on. Where the master says nothing, only plain proof in the samples decides.
Otherwise ingest refuses, and names `--sound`, `--scan` or `--gaps`. [The manual](../docs/masters.md) has the cases.

All inputs below are synthetic, made with FFmpeg. No studio's file and no real Dolby E was tried, so the thresholds come from reasoning and not from a corpus.

## Channels

A track is made of channels, whatever streams they came in.

| Option for channels with no labels | Outcome |
|---|---|
| A track of each stream (3.0.0) | Run: one channel of six is heard |
| Always SMPTE's order | Not built. The cinema's order, L C R, would put the dialogue on the right, and two languages would become stereo |
| Always refuse | Not built. FFmpeg's MXF has no labels at all, so plain 5.1 in it would need an option |
| **Decide on proof, or else refuse** | A fourth channel with nothing but bass proves 5.1. Two channels that nearly always correlate are a pair |

The price is that two unlabelled mono tracks of MXF or MOV with nothing in common, such as two test tones, are refused though they may be meant as stereo.
Matroska offers its tracks as alternatives, so there two such are two tracks. To refuse those as well turned an ordinary film away.

At first any stereo stream passed for a whole mix. An independent test then gave 5.1 as three pairs with a silent LFE, and it played with no dialogue.
Now every mix that is only presumed is held against the channels beside it. A silent LFE across streams is refused and not taken for 5.1, since stereo, mono and a second stereo look the same.
A mix with no LFE still passed for separate tracks, and I first called that incurable: one test wanted stereo and a mono stream kept apart, and another wanted the very same samples refused.
The first test was the guess. A mono stream beside two or more channels may now be their centre, and is refused unless the first channel has its sound too, or is compressed stereo among fewer than five.
Nothing can tell these from what they are taken for, with no labels or names: L C R LFE Ls Rs whose correlations do not show it, and L C R S as two stereo streams.

Data in PCM is dropped and not decoded: FFmpeg cannot make Dolby E, so a decoder's path would have no test. A master with no other sound is refused.

Dolby sound is decoded with its dialogue at -31 dB. A higher target would suit laptops, but could clip, and would differ from the original that a box passes on.

## Fields

| Option | Progressive clips deinterlaced | Unmarked interlaced clips left combed |
|---|---|---|
| `idet`, confirmed by zigzags (2.0.0) | 12 of 24 noisy ones | |
| Count only zigzags in excess of those along a line | | True fields were lost: they add about 25 to a frame, and heavy noise 600 each way |
| A least step of twice, or four times, the picture's noise | 5, or 2, of 15 (8 before) | 3, or 7, of 15 |
| 3.0.0, on six new clips of each sort | 2 of 6 | 0 of 6 |
| Trust the mark alone (by construction) | 0 of 6 | 6 of 6 |
| **Compare a frame's own fields with those of the frame before** | 0 of 6 | 0 of 6 |

The earlier attempts all looked for a threshold within one frame, where noise and combs look alike. Noise combs the same in any pairing of fields, and motion combs more the further apart they were taken.
The six clips are 2 s at 320x180: `testsrc2` clean and at two levels of noise, a pan, a rotation and the game of life.

## Missing pictures

A stretch of over 0.5 s is refused. `--gaps mark` puts the slate in its place, so every player shows it with no new message on the wire.
A pause in the timestamps is not enough, since slide shows have those: it takes damage, a break in the sound, or motion that breaks off.
At first a film whose steps were over 2% uneven was excused every pause. So a master that lacked 6 s passed if it also dropped one frame in 30.
Now each pause is held against the 12 pictures on either side. A sound film that runs at 6 a second, holds a picture for 9 more and goes on at 30 is why a change of rate excuses that many.
Timestamps cannot tell a still screen from a loss. At first a film that mostly stood still was excused as slides, and so a film of which only brief scraps were left passed too. That exception is gone, and a recorded screen needs `--gaps hide`.
The likeness of the pictures across a hold would excuse fades, but fast motion makes every step as unlike as a loss. That was not built.
Nothing in a cleanly cut MPEG-TS shows the cut, so its length is held against its package's `Run_Time`.

## Wrong guesses

After the fourteen were cured, 45 further inputs were tried that the code had not been written for. These were wrong, and are mended:

| Guess | What showed it wrong |
|---|---|
| MXF has two kinds of picture descriptor | MPEG-2 outside D-10 has a third, so its crop was missed. Any set with a stored height now counts |
| Only a container can say that lines are blanking | IMX rewrapped in MOV or MPEG-TS kept its 608 lines. MPEG-2 4:2:2 has that height for no other purpose |
| HEVC that is marked as fields is fields | x265 marks whole frames so too, and 1080i was woven to 1920x2160. The cure had made this case worse |
| A track is named for a speaker by that word alone | "English Stereo Left" and its partner became two mono tracks |
| Sync words have one byte order | Swapped bursts played as noise |
| A role is never a language | DVB's `qad` came first, as the film's own sound |

Two were left. A track named "English AD" is not taken for described, as the word is too common. Lossless mono tracks whose languages are only in their names need `--sound`.
