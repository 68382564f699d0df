# A name in brackets was read as a list

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

`--allow "[Uncut]"` opened the title *Uncut*, and `titles label NAME "[HD]"` stored `HD`.

## Cause

CLI11 2.1 expands `[a,b]` for every option or positional that takes several words, and has no switch for it.

## Fix

`parse_literally` puts a NUL after a closing bracket while CLI11 has the word, and takes it off again in every option of every
command. No argument can hold a NUL, so nothing else is touched.

## What went wrong on the way

`allow_extra_args(false)` with a large `expected` stops the expansion, but a positional then takes only its first word. It would
also have to be remembered for each new option.

## Test

`test_a_word_in_brackets_is_a_word` in `tests/test_subscribers.py`.
