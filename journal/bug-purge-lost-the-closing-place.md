# A purge lost the closing place

Found by a model, as a tester of 4.0.0, on real processes. After a replacement and a forced purge, a viewer who was stopped at frame 399 was told that the store did not answer, and resumed at 250.

**Cause.** The node could no longer find the title, and so knew neither its film nor the shift of its places. It gave no answer.

**Fix.** The directory remembers the last 1,000 erased titles, without their keys, and a save may name one.

**Test.** `Outage.ByThePurgeOfAReplacedEditionKeepsTheClosingPlace`.

**Not built.** Remembering only the titles of recent saves misses a box that has been paused for hours.
