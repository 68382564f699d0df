# Films with long groups scanned at half the rate

Found by a model, as an independent tester of 2.0.0.

**How it showed.** 2.4 pictures a second with groups of 1 s, and 1.3 with groups of 2 s.

**Cause.** The same as that of [the lost pictures](bug-scan-drops-pictures.md), which another tester met.

**Fix.** The same.

**Cost.** None that is known.

**Test.** `LongGroups.AScanShowsEveryPictureInABoxOfAnySize`.
