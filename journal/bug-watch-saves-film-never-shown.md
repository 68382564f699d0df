# `watch` saved film that its player never got

Found by a model, as an independent tester of 2.0.0.

**How it showed.** The player was paused in its own window and then closed. It had frames up to 76, and the film resumed at 339.

**Cause.** The box counted a frame as shown when it was queued for the writer, which may be 250 frames behind.

**Fix.** Unless the output is a file, the writer is the box's decoder: it names each frame that it begins, stands still during a control, and is emptied at each effect.

**What did not work.** Naming only the place to save would leave bookmarks and skips 10 s ahead. And a decoder trims the box's clock towards its own, which a pipe does not have: it would have run 0.1% slow for ever. So `Decoder::has_clock` is new.

**Cost.** What lies in the pipe and in the player's own buffer still counts as seen.

**Test.** `test_film_that_the_reader_never_got_is_not_saved`.
