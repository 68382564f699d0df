# A tab that woke, or that had never started, stopped the household's newer screen

**Found by:** A model, as an independent tester of the clients.

**How it showed.** A laptop's lid was closed on a playing tab, and the viewer went on at the TV to frame 5625. When the lid was opened, the tab displaced the TV and saved 278. So did a tab whose Play was clicked while the gateway was away. A third displaced a TV that had just resumed at the tab's own place.

**Cause.** The page looks for other screens only after 10 s with no picture. A browser that wakes paints the frames that it held, and a page with no picture yet had no date at all. It also compared only places.

**Fix.** After 10 s with no picture, the first 3 s of film prove nothing. The viewer's last control counts as well as the last picture. The list of unfinished films gives each place's age, and one of this film that is newer than the page's absence is another screen's.

That also replaces a list that the page read at its admission, to compare with. It made a tab pause for films that a second screen had played hours before, or for the closing save of the screen that the tab itself had displaced.
A token that had expired got no list, which was taken for no news. Such a tab now waits for its viewer.

**What went wrong on the way.** The age was first that of the last save. The gateway closes a vanished tab 20 s late, so a lone tab took its own closing save for another screen's, as a tester, a model, found.
A list now gives the date at which the place was reached, which `Household.ClosingAfterALongPauseDoesNotMakeAListedPlaceAnyNewer` checks.

**Cost.** The ages are by the gateway's clock, which must be within a few seconds of the store's. If it is behind, a tab pauses with no need. If it is ahead, the tab notices only a new place in its own film.

**Test.** `test_a_tab_that_wakes_gives_way_to_another_screen`, `test_a_tab_that_could_not_start_gives_way_to_another_screen`,
`test_films_that_another_screen_played_earlier_do_not_pause_a_tab` and `test_a_tab_that_can_no_longer_see_other_screens_waits_for_its_viewer` in tests/test_web_faults.py.
