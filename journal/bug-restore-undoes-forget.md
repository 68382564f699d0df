# A restore could undo `forget` for good, in three ways

## Who found it

A model, asked to break the first cure for blocks and erasure. No release had this bug in this form.

## How it showed

The restore ran ahead of the nodes that were giving back 1,000 orders; or the access nodes started only after it; or the backup
had been made between the order and the erasure.

## Cause

The first cure left a forgotten subscriber's data out as the backup was read, by the orders that the store had at that moment.
That is right in only one order of events.

## Fix

An order to forget erases by date, and can be carried out any number of times. A restore carries out all of them when it has
written everything. The members carry out each new one within 3 s. Whichever comes last, the data or the order, the other is seen.
That also finishes a `forget` that was killed.

## Test

`Keeping.AnOrderToForgetErasesWhatARestoreBringsBackInWhateverOrderTheyCome` in `tests/store/subscribers_test.cpp`.
