# A viewing's pass named no screen

**Found by:** A model, as an independent tester of the fixes to the gateway.

**Cause.** Its proof was a ticket, which names a subscriber. So another screen of the household could use it to open a retired title, or to pass a full cluster's door.

**Fix.** It has a key of its own, and covers the screen. So it is no longer a ticket that a node would take, either.

**Cost.** None.

**Test.** `Pass.VouchesOnlyForItsOwnScreenAndTitleAndOnlyForAnEvening` in src/client/gateway/pass_test.cpp.
