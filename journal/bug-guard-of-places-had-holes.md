# The guard of places had two holes and a dead end

Found by a model, as a tester of 4.0.0. A purge, or a viewer who came during the copying, escaped the need for `--places`. A rolled-back cut could never return.

**Cause.** The basis of places went with its edition, the guard asked only before the copying, and `unretire` and ingest each named the other.

**Fix.** The film keeps the basis, ingest asks again before it lists, and both commands take `--places`. The second asking has been run on real processes, and has no test here. See [the design](decisions-are-stored.md).

**Test.** `Decisions.TheBasisOfPlacesOutlastsThePurgeOfItsEdition`, `Decisions.PlacesBringBackARolledBackCutOnlyIfUnretireCannot`.
