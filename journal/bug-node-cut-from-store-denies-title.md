# A node that was cut from the store said "no such title"

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

A film was ingested while one access node was cut off. That node's boxes were refused for good, while its peer played the film.

## Cause

The box took the first answer as final.

## Fix

It is the second opinion of [the cure for blocks](bug-cut-off-node-ignores-blocks.md): a refusal from a node that is out of touch
stands only if no peer knows better.

## Test

`Household.ANodeThatIsCutFromTheStoreLetsNobodyPastABlock` in `src/client/box/rights_test.cpp` has the same path, with the
opposite answers.
