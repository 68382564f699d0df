# A playing box swapped its good token for an expired one

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

No save was answered from then on, and nobody was told.

## Cause

The token was genuine, so any answer of a node counted as proof of it.

## Fix

A box in a session knows the cluster's date. It rejects, aloud, a token that has expired and runs out before the one that it has.

## Test

`Household.ARenewalThatHasExpiredIsRejectedAloud` in `src/client/box/rights_test.cpp`.
