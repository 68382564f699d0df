# A film took the next delivery's labels

Found by a model, as a tester of 4.0.0. A package for children came ahead of its movie, and opened the last film to a token for `kids`.

**Cause.** The guard covered only films with a name of their own.

**Fix.** It covers every film. See [the design](decisions-are-stored.md).

**Test.** `Decisions.AFirstSidecarThatRetitlesAFilmGivesItNoLabelUnlessItIsConfirmed`.
