# `--keep` cut off its viewers

**Found by** a model, as a tester. A box opened a recording 4 s before its `--keep` ran out, and was stopped 6 s later. A retirement or a licence's end lets viewers finish.

**Cause.** The recorder retired and purged in one step.

**Fix.** It retires the title, and from the next try purges each edition that `kvod titles purge` would. After 12 hours no grant is left, so it asks no more.
Always waiting 12 hours is simpler, but a channel that is recorded with `--keep 0` would need half a day's more disk.

**Cost.** While somebody watches such a title, each recorder reads the catalog and asks the access nodes every 5 s.

**Test.** `test_keep_lets_a_viewer_finish`.
