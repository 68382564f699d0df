# A dropout after a delay was cut out

**Found by:** A model, as a tester, on real processes of 4.0.0.

**How it showed.** Once a feed had been held up for 5 s, a later dropout of 3 s left half a second of slate.

**Cause.** After a delay, pictures arrive long before their frames. The layout measured arrival against the air date, and so took the dropout for a jump of the clock.

**Fix.** The cursor keeps how early the last picture came, and the layout measures from there. A cursor of 4.0.0 has no such field, and is right again after one picture.

**Cost.** Up to four bytes in a chunk.

**Test.** `AFeed.ThatDropsOutAfterADelayLeavesAGapOfTheTrueLength`.
