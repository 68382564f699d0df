# The admin password crossed the network in the clear

## Who found it

A model, reading the manual of 2.0.0 for what it admits.

## How it showed

The manual admitted it. The password reads every session.

## Cause

The administration port, and a gateway with no certificate, took it over plain HTTP from anywhere.

## Fix

Both take it in the clear only from their own machine, and answer 403 with the reason otherwise. That cannot unsend a password,
but nobody comes to rely on sending it.

## Test

`test_the_admin_password_is_not_taken_in_the_clear_from_another_machine` in `tests/test_rights.py`.
