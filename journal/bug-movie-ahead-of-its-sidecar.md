# A movie that came before its sidecar went on view

The manual of 4.0.0 admitted it, and a model showed it on real processes: one delivery's folder was ingested into a library of licensed films, and a viewer was let in before the licence opened.

**Cause.** Ingest looked for other films' windows only within the command.

**Fix.** It looks in the catalog too. `--no-sidecar` is the operator's word that none will come.
At first only a window from a delivered sidecar counted, so a library whose windows were all set by `titles describe` had no guard. Then any did, and one takedown by an ended window stopped every later ingest into a free library. Now one that was set by hand counts until it has ended.
A rule by what most films have was rejected: a library of free films with a few licensed ones would have had no guard.

**Cost.** A command that has a film with no sidecar reads every film's record, once. Mixed libraries need the option.

**What is left.** In a catalog with no licensed film, the movie is just what `kvod ingest film.mp4` gives in the README. Only a refusal of that could cure it.

**Tests.** `test_a_movie_with_no_sidecar_waits_where_others_have_windows`, `test_a_window_that_was_set_by_hand_makes_movies_wait_too`.
