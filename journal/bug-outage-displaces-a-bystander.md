# A screen within its household's limit was displaced after an outage

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

While the store was down, one screen quit and another began. When it came back, the oldest screen was stopped, in up to 7
households of 12.

## Cause

The newcomer's report landed before the quitter's last one, and counted a seat that had ended. A displacement is for good.

## Fix

A report that is repeated, or sent within 5 s of an outage, is tentative: it takes its seat, but displaces no other screen until
its confirming copy, 5 s later. So after an outage a household can be over its limit for 5 s longer.

## Test

`Household.AScreenThatQuitWhileTheStoreWasDownDisplacesNobody` in `src/client/box/household_test.cpp`, which forces the order.
