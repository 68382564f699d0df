# Tokens that could open nothing were given lists

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

For 48 hours past its expiry a token read the household's "continue watching". The gateway offered a blocked subscriber the whole
catalog.

## Cause

The list was guarded like a save, which an old token may make. The gateway did not follow the blocks.

## Fix

An expired token gets an empty list. The gateway follows the stop list, and answers 403 with the reason.

## Test

`Household.AnExpiredTokenIsToldOfNoFilms` in `src/client/box/rights_test.cpp`;
`test_a_block_ends_a_session_and_refuses_the_next_until_it_is_lifted`.
