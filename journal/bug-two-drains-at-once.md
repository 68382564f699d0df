# Two drains that began together drained both access nodes

## Who found it

A model, asked to break the new guards of `drain`. 2.0.0 has the bug too.

## How it showed

Both exited 0, and no viewer was let in.

## Cause

Each looked at the other's node before either had been told to drain.

## Fix

Drains take turns, by a claim in the store, from the look at the peers until the node says that it is draining. Removals already
did.

## What went wrong on the way

Taking the turn came first, so with the wrong keys the command blamed the store, where it had named the credentials. A test of changing keys caught that.
The peers are now asked before the turn too.

## Test

`test_of_two_drains_that_begin_together_one_is_refused` in `tests/test_drains.py`.
