# Sessions that a change of the billing key ended were told nothing

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

The viewer had 10 s of gaps and then "No service". The place was not saved, and the record said `lost`.

## Cause

The drain made the gate forget those channels, and a playing box did not act on a rejection.

## Fix

The gate keeps them for 5 s more, while the node stops their sessions with a reason of their own, and the drain waits for that. A
node that was killed cannot do so, so a box also closes once every node of its hub has rejected its token and none has said
anything else for 3 s. Rejections are not signed, which is why one is not enough.

## Test

`Household.ATokenOfANewBillingKeyIsTakenThoughItsClaimIsTheSame` and `ABoxWhoseTokenEveryNodeRejectsSaysSo` in
`src/client/box/rights_test.cpp`.
