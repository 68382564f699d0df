# `kvod token --allow kids 1234` made a token for subscriber 0

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

The command exited 0, in the order of words that its own usage line shows. All who got such tokens shared one account.

## Cause

`--allow` takes every word that follows it, and the subscriber defaults to 0.

## Fix

With `--allow` and no subscriber, the command exits 2 and says why. Taking a last word that is a number for the subscriber would
be a guess too: *1917* is a film.

## Test

`test_mistakes_are_named` in `tests/test_subscribers.py`.
