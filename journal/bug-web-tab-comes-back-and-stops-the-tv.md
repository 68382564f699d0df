# A tab whose line came back stopped the household's newer screen

**Found by:** A model, as an independent tester of the clients.

**How it showed.** The viewer had gone on to another film at a box, which the tab displaced. Or they had finished the same film, which the tab began again.

**Cause.** The page looked only for a new place in its own film.

**Fix.** It gives way too if its film has left the list of unfinished ones but is still on offer, or if as many other films have moved as the household has screens.

**Cost.** After a break of over 10 s, a tab may pause though the other screen has stopped again.
A tab whose only acknowledged place is frame 0 cannot tell that its film was finished, and a screen that has saved nothing yet is not noticed.

**Test.** `test_a_tab_that_was_cut_off_gives_way_to_another_film_or_to_its_own_end` in tests/test_web_faults.py.
