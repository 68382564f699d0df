# "From start" skipped a new master's opening

**Found by** a tester (a model), in a browser. 4.0.0 has it too.

**How it showed.** The page's list was older than a replace with `--places shift:12`. "From start" began 12 s into the film.

**Cause.** When the page is admitted to another master, it shifts the frame that it asked for. It did so for the start too.

**Cure.** Frame 0 is shifted only if the viewer was there, as after a pause at the first picture.

**Test.** `test_from_start_is_not_shifted_though_the_list_is_older_than_the_master`, which failed before.
