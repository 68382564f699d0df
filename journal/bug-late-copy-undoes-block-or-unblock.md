# A block came back after its unblock

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

A command met a member whose disk hung, and succeeded on another. Its first copy was committed when the disk returned, after the
operator's next order: 28 subscribers of 120.

## Cause

`block` wrote if the key was absent, and `unblock` erased it. Both conditions come round again.

## Fix

A subscriber has one dated record of [orders](orders-that-merge.md). Each order changes it, even a repeated one, on the condition
of the value that was read.

## Test

`Keeping.ALateCopyOfAnOrderDoesNotUndoTheNext` in `tests/store/subscribers_test.cpp`.
