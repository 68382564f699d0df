# A refused opening cost another screen its last save

Found by a model, as an independent tester of 2.0.0.

**How it showed.** One screen reached the film's end, and was told that a newer session had taken over. The other had only been refused for an expired token.

**Cause.** Reading the place raised the epoch, before any admission.

**Fix.** Reading changes nothing, and no place is saved before a first picture.

**Cost.** A viewer who stops before the first picture moves no place. Several tests had counted on one, and now wait for that picture. A pause or a bookmark in that moment is saved only if the household has no place yet.

**Test.** `Saves.AScreenThatIsRefusedOrShowsNothingMovesNoPlace`, `Contract.ARecallTakesNothingFromTheSessionThatPlays`.
