# Two plans of one scenario could differ in a last digit

**Found by:** A model, comparing the reports of two builds.

**How it showed.** In one plan of flash-neighborhood in about seven, the plant's `multicast_groups_peak` was 550.8193075530002, for 550.819307553. Two tests compare whole reports, and could have failed by chance.

**Cause.** Streams are summed in the order of a hash map, and that figure was not rounded as the others are.

**Fix.** It is rounded.

**Cost.** None.

**Test.** `test_the_number_of_threads_changes_nothing` now also requires that.
