# Labels could not be taken from a title that had been replaced

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

Those who were watching the old master played on after `kvod titles label`.

## Cause

A session was judged by its own title, which was retired, and no command labels that.

## Fix

It is judged by the title that now holds its positions. A session of a purged title is now stopped by a block too; it used to be
passed over.

## Test

`Household.AReplacedTitleHasTheLabelsOfItsSuccessor` in `src/client/box/rights_test.cpp`.
