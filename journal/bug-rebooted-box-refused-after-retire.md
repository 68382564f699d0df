# A rebooted box could not finish a title that had gone off view

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

A title was retired, or its licence ended, while somebody watched. Their box rebooted, and was told "no such title".

## Cause

Admission could tell such a box from a newcomer, but the box never got that far: only titles on view, and within their window,
were described.

## Fix

A title that is retired, with none in its place, or whose licence has ended, is described, and admission judges. A newcomer is
refused one round trip later than before.

## What went wrong on the way

A box that is refused "no such title" after a description asks again, since the title may have been replaced in between. It would
now have done so until its patience ran out, so the description says that the title is retired.

## Test

`Household.OnlyABoxThatWasWatchingGetsIntoATitleThatHasGoneOffView` in `src/client/box/rights_test.cpp`.
