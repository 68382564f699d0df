# Two removals at once left two servers

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Two `drain --remove` on four servers both passed the count.

**Cause.** Each counted before the other's server had told the store that it was leaving.

**Fix.** A removal holds a claim in the store from its count until the store shows its server leaving.

**Cost.** A second removal waits for a moment, or 6 s after one that was killed.

**Test.** `test_copies_are_made_beside_a_disk_that_takes_none_and_only_one_of_two_removals`.
