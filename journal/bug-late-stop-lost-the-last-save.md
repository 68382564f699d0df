# A late stop lost the last save

**Found by** a tester (a model), on real processes.

**How it showed.** `capture stop` was given while the store was paused for 10 s. Boxes at the live edge showed "The end" and then "Not saved". The film was not finished, and their records said `lost`.

**Cause.** The end is dated from the command's start, so the boxes had passed it. A node dropped a save of a frame beyond the end as malformed, with no answer. Only Wants were held to the end.

**Cure.** In a live edition, such a save names the last frame.

**Test.** `Viewing.OfALiveEditionIsFinishedThoughItsBoxHadPassedTheEnd`, which failed before.
