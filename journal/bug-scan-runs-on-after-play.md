# A scan that play had ended ran on unseen

Found by a model, as an independent tester of 2.0.0.

**How it showed.** In an outage a rewind last showed frame 2640, and a pause then saved frame 0. A fast-forward closed with "The end" while its play waited.

**Cause.** A scan that was called off showed no more pictures, but its course still ran to an end of the film.

**Fix.** It reaches no end, and the place stays at the last picture shown, even where a rewind does reach the start unseen.

**What did not work.** Naming the last picture as a gap again and again, so as not to be silent, named one frame twice. The audit caught that.

**Cost.** None that is known.

**Test.** `Pressing.AScanThatPlayHasEndedRunsOnToNeitherEnd`, `Pressing.ARewindThatReachesTheStartUnseenDoesNotSaveIt`.
