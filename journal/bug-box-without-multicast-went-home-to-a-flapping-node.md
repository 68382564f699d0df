# A box that heard no multicast went home to a node that flapped

**Found by:** A model, in simulated runs of grey-failures.

**How it showed.** Such boxes went back about ten times in one run, and had to flee again each time.

**Cause.** Other boxes wait for seconds of steady beacons. These had none, and one good block was enough.

**Fix.** While it tries its home, a box that hears no beacon from there asks every 20 ms, and moves only after 0.7 s of answers with no break.
At 50 ms, a jitter of 100 ms made breaks of its own, and kept some boxes away for minutes.

**Cost.** About 35 more Wants and 0.7 s for each such homecoming.

**Test.** `Field.ABoxThatHearsNoMulticastDoesNotGoHomeToANodeThatFlaps`.
