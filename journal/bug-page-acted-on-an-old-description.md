# The page acted on an old description of its film

Found by a model, as a tester of 4.0.0, in Chromium. A stale Live button went to the end, and erased the saved place. Forward opened another film that had taken the name, at the old film's frame. A reload after `titles protect` failed every time.

**Cause.** A card and a history entry keep the film's description for as long as the tab lives, and the page opened by name.

**Fix.** Live reads the description afresh, and resumes if the programme is over. A reload checks the protection while it opens, so a gateway that is away delays nothing. An opening names the film too, and the gateway refuses if the name is now another's.

**Test.** `test_a_stale_live_button_keeps_the_saved_place`, `test_forward_does_not_go_on_in_another_film_that_has_taken_the_name` and `test_a_reload_takes_the_player_that_the_films_protection_now_needs`.

Two smaller finds were mended with these. Escape gives a menu's focus back (`test_space_pauses_after_a_menu_was_left_by_escape`). The list keeps trying while its subscriber is blocked, which has no test.

**A wrong guess.** The test of a reload after a purge then failed on a busy machine, and I blamed a lag in the gateway's library. That cure changed nothing, and was undone. The last frames of a closed film had rewritten the history entry; they now amend only a rest that is there.
