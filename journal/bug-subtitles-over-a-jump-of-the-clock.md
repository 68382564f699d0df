# Subtitles were misplaced across a jump of the clock

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** In a Matroska file of two reels, the first reel's cue came 10 s late.

**Cause.** All cues got the offset of the film's middle picture.

**Fix.** A cue has a stamp, with its place in the file, and `join_reels` moves it with its reel as it does sound.

**Cost.** None.

**Test.** `test_subtitles_go_with_their_reel`.
