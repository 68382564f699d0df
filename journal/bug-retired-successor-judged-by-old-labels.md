# A retired title was judged by the labels of the one that it had replaced

## Who found it

A model, asked to break the first cure for blocks and erasure. No release had this bug in this form.

## How it showed

Replace, relabel, watch, retire, and restart a node: the viewer was stopped.

## Cause

Sessions had come to be judged by the title that holds their positions, and of two retired titles a node took whichever it read
first for that.

## Fix

Only a successor that is on view lends its labels. Of two retired titles, the one with the higher version holds the positions.

## Test

`Household.ARetiredTitleIsNotJudgedByTheOneThatItReplaced` in `src/client/box/rights_test.cpp`.
