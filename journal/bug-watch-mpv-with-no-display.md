# With no display, `watch` in mpv moved the saved place

**Found by:** A model, as it checked the manual.

**How it showed.** `watch --start 100` failed as it should, but replaced a saved 1001 with 107, four times in four.

**Cause.** [The cure for ffplay](bug-watch-with-no-display.md) counts frames once the player has read some. mpv reads first, and opens its window afterwards.

**Fix.** mpv is told to open its window at once.

**Cost.** Its window is empty for a moment.

**Test.** `test_with_no_display_it_fails_and_moves_no_place[mpv]` in tests/test_watch_place.py.
