# The limit on screens took 50 s to return after an outage

## Who found it

A model, asked to break the first cure for blocks and erasure. No release had this bug in this form.

## How it showed

Two screens of a household of one played on for most of a minute after the store was back.

## Cause

A repeated report is tentative, and its answer schedules the copy that counts. The answer to a second copy of the same report then
took that for done.

## Fix

Only an answer to the confirming copy ends it.

## Test

`Household.ItsLimitHoldsSoonAfterAStoreThatWasSlowToAnswer` in `src/client/box/household_test.cpp`.
