# A resume overtook the same box's closing save

Found by a model, as a tester of 4.0.0, on real processes. Boxes closed a film and resumed it just as their node was killed. In two runs, 12 and 9 of 30 began 8 s before the place of their close.

**Cause.** The old session's saves and the new one's recall repeat on separate timers.

**Fix.** The recall waits until the box's earlier saves of that edition are stored or given up, which takes at most 5 s.

**Test.** `Outage.OfTheStoreLetsNoResumeOvertakeItsBoxsOwnClose`.

**Not built.** Laying the waiting place over the store's answer would hide a later place of another screen, and put the ranking of places in the box too.
