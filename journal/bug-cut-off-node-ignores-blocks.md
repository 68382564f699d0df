# A node that was cut from the store enforced nothing new

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

After 70 s a blocked viewer, a displaced one, one whose label had gone and a blocked newcomer all still played there.

## Cause

Only the serving node judged a session, by a list that it did not know to be stale.

## Fix

A node says in each `Status` and `Description` when it is out of touch with the store. An opening then asks up to two peers, for
half a second at most, and believes one that is in touch. A session checks in with a peer every 2 s, which judges it and reports
it to the store. Nobody moves, so no room for a failure is spent. With the whole store down that is one more datagram from each
box every 2 s.

The tester proposed refusing the saves that such a box sends through a peer. A paused box sends none, and its seat would have
lapsed after ten minutes all the same. Moving every box away would have treated a node that plays well as dead.

## What went wrong on the way

At first the peer queued its reports as it does its own, with repeats and a confirming copy. But it does not hear when the session
ends, so a late copy could seat a dead session for ten minutes. A stand-in's report is now sent once.

## Test

`Household.ANodeThatIsCutFromTheStoreLetsNobodyPastABlock` and `ItsLimitHoldsAtANodeThatIsCutFromTheStore` in
`src/client/box/rights_test.cpp`.
