# A drain could stop a node before a session's end was stored

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

A box lost power just before `kvod drain --restart`. Its seat stayed for ten minutes, and the household's next screen displaced an
innocent one. About one round in twenty.

## Cause

A node was drained when it had no sessions, whatever it still owed the store.

## Fix

It is drained when its closing reports are stored too, unless it cannot reach the store.

## Test

`Household.ANodeIsDrainedOnlyOnceItsLastReportsAreStored` in `src/client/box/household_test.cpp`, with a slow store.
