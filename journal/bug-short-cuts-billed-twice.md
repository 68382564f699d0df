# A short cut billed film twice, and lifted the limit on screens

Found by a model, as a tester of 4.0.0, on real processes. Two cuts of 0.7 s billed a session of 51 s for 72. After one cut, households of one screen played two for 50 s.

**Cause.** The box's goodbye was lost in the cut. The box went on answering the old node's echoes, and each answer kept the old session alive, so that node counted the time away too. The box then came home to a session whose arrival was older than its seat's. The store passed over its reports, and freed the seat when the peer said that the box was lost.

**Fix.** Only a box's own requests keep its session alive. A box can still be back before its session lapses, so a rise in its count of moves begins a new stay, with a new date of arrival, and the time since its last Want is not billed.

**Test.** `Outage.OfALinkThatFlapsBillsNoFilmTwice` (69.8 s for 55.0 before the fix), `Outage.OfAMomentLeavesTheLimitOnScreensInForce` and `Reporting.ABoxThatIsBackBeforeItsSessionLapsedBeginsANewStay`.

**A test that could not fail.** I first tested the quick return with two cuts in a row among simulated nodes. That passed on the old code, so I replaced it with the reporter's test.

**A bound.** A new meter for each stay would let a modified box raise its moves in every Want and pay nothing. So time away counts against the same 10 s that a node believes of trials.
