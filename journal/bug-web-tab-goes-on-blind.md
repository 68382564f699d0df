# A tab that could not learn of other screens went on all the same

**Found by:** A model, as an independent tester of the clients, left it as a lead. Another model reproduced it.

**How it showed.** After a break of over 10 s, a tab opened its film again though the store was down, or though another screen had gone on in that film under a new name. It then saves over that screen's place. A later tester saw it stop a screen whose film its own token does not open.

**Cause.** The page took a 503 for "no news", and knew its own film in the list only by name. The list had only what its token opens. A gateway that had yet to read the catalog gave an empty list.

**Fix.** After a 503 the page asks again, and says that Play will go on at once. Lists name each `film` by the id of its positions. The page also gets the ages of the films that it may not play, and nothing else of them. With no catalog the gateway answers 503.

Pausing for good was simpler, but no tab would have come back by itself from a restart of the whole cluster.

**Cost.** If the store is down and a tab has been cut off for over 10 s, it plays only once its viewer presses Play. It says so after 15 s.

**Test.** `test_a_tab_that_cannot_read_the_store…`, `test_a_tab_gives_way_to_a_film_that_its_own_token…` and `test_a_tab_gives_way_in_a_film_that_was_renamed…` in tests/test_web_faults.py.
