# A link that only drops was never found narrow

**Found by:** A model, reading the manual's caveats.

**How it showed.** Only delay began a finding, so behind a policer a lone node admitted up to its budget.

**Fix.** Trials ahead of the load are judged by loss too. Lossy lines lose as much between trials, so it takes three in a row that each began calm and lost film. The capacity is then about what is leased, so nobody is shed, and trials raise it.

**What failed.** With the tolerance of a link that is known to be narrow, a few packets on poor lines convicted a sound node in one evening of 41, and it refused newcomers. The loss must now be four standard deviations over.

**On real processes,** once each: 180 viewers who came over 33 s found a policer of about 130 streams, with no stall. Eighty who came in 15 s passed one of about 42 before the first trial, and had 12,000 frames in gaps.
So did they behind a bucket of a whole second, which let that trial pass.

**Still open.** Those two, and a policer that is lowered under the load. Once the load is over the rate, there is no calm to compare with. Sending less as an experiment would tell it from lossy lines, but would starve those. It was not built.

**Cost.** A few comparisons in each beat.

**Test.** `LinkMeter.FindsALinkThatHasOnlyEverDropped`, and `network-faults policed-link`. `LinkMeter.ExpectedToFail*` has what is open.
