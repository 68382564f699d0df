# "Continue watching" lacked films

Found by a model, as an independent tester of 2.0.0. It missed the film just left in 4 of 18 tries, and showed four at most.

**Cause.** The list raced with the closing save, and the page cut it short.

**Fix.** The page waits for its socket to close, the gateway waits for that box's last save, and all are shown.

**Cost.** None.

**Test.** `test_every_unfinished_film_is_offered_with_the_one_just_left` in tests/test_web_faults.py.
