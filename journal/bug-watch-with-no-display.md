# With no display, `watch` played unseen to the end

Found by the audit, on its first day, and confirmed by a model, as an independent tester of 2.0.0.

**How it showed.** It exited 0, and the saved place went back to frame 0.

**Cause.** With no display ffplay falls back on a driver of SDL that shows nothing.

**Fix.** `watch` names the drivers that show something, unless the user has chosen one, so ffplay fails at once. No frame counts as seen until the player has read from its pipe.

**What did not work.** Looking at `DISPLAY` would refuse a console that can show video, and pass a display that is gone.

**Cost.** None that is known.

**Test.** `test_with_no_display_it_fails_and_moves_no_place`.
