# `--screen 010` meant screen 8

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

`kvod token --screen 010 --screens 010` made a token for screen 8 of 8.

## Cause

CLI11 reads whole numbers as C does. Only the subscriber's number had been guarded.

## Fix

`parse_literally` takes leading zeros off the value of every option that is a whole number.

## Test

`test_numbers_with_leading_zeros_are_decimal` in `tests/test_token.py`.
