# A box that rebooted was recorded as displaced

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

A box lost power and resumed at once, at another node. Its first session's record said `displaced`, though the household had one
screen on.

## Cause

The new session displaces the old, rightly, and the old node recorded that before it had found the box to be silent.

## Fix

A node records a displaced session as `lost`, 2 s later. A box that is alive has said `displaced` itself by then, which is final.

## Test

`Household.ABoxThatRebootsAtAnotherNodeIsRecordedAsLost` in `src/client/box/household_test.cpp`.
