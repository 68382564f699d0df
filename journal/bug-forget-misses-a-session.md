# `forget` missed a session that was out of touch

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

A box was frozen, or its node cut from the store, during the few seconds of the command. It played on, and stored its place again.

## Cause

`forget` blocked the subscriber only while it ran, waited up to 8 s for the sessions to stop, and then went ahead without a word.
The mark that stayed barred only records. It was on a lease, which etcd starts afresh at each election, so the number might also
be kept for ever.

## Fix

The date of the forgetting is one of the subscriber's [orders](orders-that-merge.md). Any node ends a session that began before
it, at first contact, and the store bars that session's writes. The command no longer waits for sessions. The members erase the
mark by its date.

## Test

`Household.ForgettingEndsASessionThatWasOutOfTouchButNoLaterOne` in `src/client/box/rights_test.cpp`;
`Keeping.TheNumberOfOneWhoWasForgottenGoesAfterAWeek`.
