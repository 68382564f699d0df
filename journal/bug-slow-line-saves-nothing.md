# A line with a round trip of over 2.5 s saved nothing

**Found by:** A model, testing the cure for saves, which had caused it.

**How it showed.** With 3 s of queue on the way up, film played, and every save was answered "out of date". 2.0.0 had saved on such a line.

**Cause.** A node takes a save only within 1.25 s of the date that it bears, and the box allowed at most 1.25 s for the way back and nothing for the way there.

**Fix.** The box times the round trip by the refusal, and dates the next try by when it should arrive. It still allows no more than 1.25 s for the way back, so no act seems newer for it.

**Cost.** If the slow way is the one down, acts are dated too early by the rest of it, and can lose to another screen's within that time.

**Test.** `Saves.ALineWithARoundTripOfSecondsStillSaves`.
