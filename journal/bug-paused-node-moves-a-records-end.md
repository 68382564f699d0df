# A paused node moved a finished record's end

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

The node woke, read a closing save from its socket, and the record's `ended` went later by the length of the pause.

## Cause

A session's age was the node's clock at the time of reading, and the greatest age wins.

## Fix

The box sends its own age in its tally, frozen at the close.

## Test

`Household.ANodeThatReadsALastWordLateDoesNotMoveTheRecordsEnd` in `src/client/box/household_test.cpp`.
