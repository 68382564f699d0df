# Nodes that were out of touch were believed in the wrong order

## Who found it

A model, asked to break the first cure for blocks and erasure. No release had this bug in this form.

## How it showed

A cut node that had missed an unblock stopped a viewer who failed over to it. And with the store down, a blocked subscriber played
at a node that had missed the block, though its peer said "blocked".

## Cause

A node knew that it was out of touch, but not since when.

## Fix

A node knows the date as of which it is sure of a subscriber: when it lost the store, or that of the last order. A box believes
the later of two nodes that disagree. A node does not hold blocks or labels against a ticket that is later than that, since the
admitting node may have known better. Displacement and erasure cannot be undone, so they always count.

## What went wrong on the way

Always preferring the refusal cures the second and causes the first.

## Test

`Household.ANodeThatHasMissedAnUnblockAdoptsItsViewer` and `WithNoStoreTheNodeThatHasHeardOfABlockIsBelieved` in
`src/client/box/rights_test.cpp`.
