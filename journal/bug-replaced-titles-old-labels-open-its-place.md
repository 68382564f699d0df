# A replaced title's old labels still opened its place

**Found by:** A model, reading the cures for other bugs.

**How it showed.** A film labelled `kids` is replaced, and its successor loses the label. A child's token that named the old title's id could still read the household's place in it, and overwrite it.

**Cause.** Sessions were judged by the successor's labels, and recalls and saves by the old title's own. Both titles share one place.

**Fix.** `check_rights` looks up the successor itself, for every caller.

**Cost.** None.

**Test.** `ForbiddenTitle.ATokenNeitherReadsNorWritesItsPlace`.
