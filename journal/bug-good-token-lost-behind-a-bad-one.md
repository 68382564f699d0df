# A good token was thrown away beside a bad one

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

Two renewals came within a round trip. The bad one's rejection undid both, and the box was later stopped for a right that the good
one had.

## Cause

A rejection named only the channel, which both tokens shared, and the box kept only its last proven token.

## Fix

Each token has a channel of its own, and a rejection goes back by one token.

## Test

`Household.AGoodTokenIsNotLostBesideABadOne` in `src/client/box/rights_test.cpp`, in both orders.
