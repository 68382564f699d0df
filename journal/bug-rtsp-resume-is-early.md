# An RTSP resume began before the saved place

**Found by:** A model, reading the manual against the promises.

**How it showed.** With frame 1507 saved, play began at 1500.

**Cause.** A player can begin only at a key frame. An encoder had once made one, and [was taken out](starting-inside-a-block.md) because it held up the threads that send everybody's film.

**Fix.** The rest of that block is encoded with x264 on threads of its own, within the block's bit rate. The box pauses meanwhile, and then jumps back to the frame.
Those threads do not count toward the gateway's pressure, or a few resumes at once would shut newcomers out.

| Other option | Why not |
|---|---|
| Begin at the next key frame | It skips film that nobody has seen |
| Send the earlier frames with earlier timestamps | FFmpeg and mpv show whatever they are sent |
| Uncompressed pictures, as `kvod watch` has | 3 MB each at 1080p |

**Cost.** Up to a block's pictures less one are close and not exact. A resume waits for the encoder, in turn with the others. A block that cannot be decoded starts at its key frame, as before.

**Test.** `test_an_rtsp_resume_is_no_earlier_than_the_saved_place` in tests/test_viewings.py, and `ALeadInStartsAtAnyFrame*` in src/client/playout/playout_test.cpp.
