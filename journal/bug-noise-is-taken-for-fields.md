# A noisy progressive film was taken for interlaced

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** 12 of 24 noisy progressive clips were deinterlaced, and came out at twice their rate. The change was listed.

**Cause.** A sharp moving edge gives FFmpeg's `idet` a field order, and noise supplied the zigzags that were to confirm it.

**Still open.** Noise zigzags along a line as often as down a column, so we counted only a clear excess. That lost true fields: at 320x180 they add about 25 zigzags to a frame, and heavy noise adds 600 each way.
Zigzags in neighboring columns told them apart no better. Combs that stay in a film are worse than a needless deinterlacing, so the change was undone.
A least step that follows the picture's own noise failed too. Of 15 progressive clips, 8 were deinterlaced. At four times the noise 2 were, but 7 of 15 unmarked interlaced ones kept their combs; at twice, 5 and 3.

**Test.** `test_noise_is_not_taken_for_fields`, which is expected to fail.
