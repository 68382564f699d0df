# A gateway took 8 players of a household that may have 32

**Found by:** A model, reading the manual against the promises.

**Cause.** The limit on one subscriber's players was older than households.

**Fix.** It is the token's number of screens, and seven to spare.

**Cost.** None.

**Test.** `test_each_screen_of_a_large_household_has_a_player` in tests/test_viewings.py.
