# A control that waited was dropped at the film's end

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A skip back, pressed just before the end, never took effect, and frame 0 was saved.

**Cause.** The session closed at the end whatever was waiting.

**Fix.** While a command waits, the last picture stays and so does the session.

Both checkers took a picture that rests at an end of the film for silence, though the manual allowed it for a rewind. One seed of the swarm met that case with a wait of 3.1 s.
They now allow it at either end, only while a command waits, and `refusal` judges the wait.

**Cost.** A viewer who pauses in that moment and plays on sees the last frame twice.

**Test.** `Pressing.ASkipThatWaitsOutlastsTheEndOfTheFilm`, `Check.SilenceAllowsAScanToRestOnlyAtAnEndOfTheFilmWhileACommandWaits`.
