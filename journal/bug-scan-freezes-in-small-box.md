# Fast-forward froze in a box of 4 s

Found by a model, as an independent tester of 2.0.0.

**How it showed.** With groups of 1 s, three scans in eight had gaps, and two ended in "No service".

**Cause.** Three blocks of play were kept through the scan, so the picture that was due next was thrown out for a later one.

**Fix.** As for [the scan that never began](bug-small-box-cannot-scan.md).

**Cost.** None that is known.

**Test.** `LongGroups.AScanShowsEveryPictureInABoxOfAnySize`.
