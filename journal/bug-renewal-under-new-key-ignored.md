# A new token with the same claim was ignored

## Who found it

Two models, as independent testers of 2.0.0, each by itself.

## How it showed

Billing issued a token again under a new key, with the same expiry. The box kept the old one in silence, and lost its picture when
the old key was dropped.

## Cause

The box compared claims, and a node knows a peer by claim and channel, with the first key that it saw.

## Fix

The box compares signatures, and takes a new channel at each renewal. The gate needed no change.

## Test

`Household.ATokenOfANewBillingKeyIsTakenThoughItsClaimIsTheSame` in `src/client/box/rights_test.cpp`.
