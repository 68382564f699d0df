# The viewer of a purged film was never stopped or told

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

After `titles purge --force` the box said that play would go on when the service was back. A block did not end the session either.

## Cause

A node ignored every `Want` for a title that it did not know.

## Fix

If the title is among those that were purged, the session ends with a reason of its own. A title that is merely unknown is still
passed over, since the node may be behind.

## Test

`Household.TheViewerOfATitleThatIsPurgedIsToldSo` in `src/client/box/rights_test.cpp`.
