# A box that died at a cut node kept its seat for ten minutes

## Who found it

A model, asked to break the first cure for blocks and erasure. No release had this bug in this form.

## How it showed

The household's next screen then displaced an innocent one.

## Cause

The peer that stood in for the cut node took the seat, and never gave it up. That had been a choice: it could not tell a dead box
from one whose own node was back in touch.

## Fix

The peer reports the session as lost after 4.5 s of silence. A box that stops checking in while it lives counts that as a move,
which voids the report, as it does that of any node that a box has left.

## Test

`Household.ABoxThatDiesAtACutNodeFreesItsPlaceAndOneThatLivesKeepsIt` in `src/client/box/household_test.cpp`.
