# Eight stopped tabs locked a household out

Found by a model, as an independent tester of 2.0.0. The ninth was told that too many players were open.

**Cause.** The limit counted players whose boxes were long gone.

**Fix.** It leaves those out.

**Cost.** None.

**Test.** `test_players_that_have_stopped_do_not_count_toward_a_households_limit` in tests/test_viewings.py.
