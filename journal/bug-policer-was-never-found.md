# A link that only drops was never found narrow

**Found by:** A model, reading the manual's caveats.

**How it showed.** Only delay began a finding, so behind a policer a lone node admitted up to its budget.

**Fix.** Trials ahead of the load are judged by loss too. Lossy lines lose as much between trials, so it takes three in a row that each began calm and lost film. The capacity is then about what is leased, so nobody is shed, and trials raise it.

**What failed.** With the tolerance of a link that is known to be narrow, a few packets on poor lines convicted a sound node in one evening of 41, and it refused newcomers. The loss must now be four standard deviations over.

**On real processes,** once each: 180 viewers who came over 33 s found a policer of about 130 streams, with no stall. Eighty who came in 15 s passed one of about 42 before the first trial, and had 12,000 frames in gaps.
So did they behind a bucket of a whole second, which let that trial pass.

**Once the load is over the rate** there is no calm to compare with. Sending less as an experiment would starve lossy lines, but sending more costs them nothing. So `PolicerProbe` pads for every other second while over 15% is lost, and finds the link narrow if the loss twice rises and falls with that.
Its first finding lapsed at once, since nothing had confirmed it. It has been run only against the unit tests' model of a link: `LinkMeter.FindsALinkThatBeginsToDropUnderItsLoad` and `FindsAPolicerThatARushPasses`.

**Still open.** That takes about 7 s, with gaps, and needs room in the budget. A large bucket still hides a policer until the load has passed it.

**Cost.** A few comparisons in each beat.

**Test.** `LinkMeter.FindsALinkThatHasOnlyEverDropped`, and `network-faults policed-link`. `LinkMeter.ExpectedToFail*` has what is open.
