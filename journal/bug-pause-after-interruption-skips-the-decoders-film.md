# Behind a decoder, a pause after an interruption skipped what the decoder held

**Found by:** A model, testing the cure for saves.

**How it showed.** The owner is frozen for 5 s, and the viewer then pauses. The pause and its save were of frame 1073, with 1064 on the screen.

**Cause.** An interrupted box took the next frame to hand over for its place, and playing on by itself made it forget which frame the decoder had named.

**Fix.** The screen's frame is the place through an interruption and after it. The manual no longer tells owners to empty the decoder for an automatic command. One who still does is not left waiting: the room in the decoder is counted afresh, as before.

**Cost.** None.

**Test.** `BehindADecoder.APauseAfterAnInterruptionActsOnTheFrameOnTheScreen`.
