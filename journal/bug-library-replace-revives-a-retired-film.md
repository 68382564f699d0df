# `--replace` on a library revived a retired film

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** One film was retired, and another was renamed to its name. With no file changed, `ingest --replace` put the retired one on view, with the other's positions.

**Cause.** A retired title was passed over whenever its name was taken, so that an older master could replace its own successor.

**Fix.** It is passed over only if the name's owner is its successor or came from the same path, or if the operator gave `--name`.

**Cost.** None.

**Test.** `test_a_replace_brings_no_retired_film_back_in_the_place_of_another`.
