# One stream of a long film counted as many

Found by a model, as an independent tester of 2.0.0.

**How it showed.** Servers sent 33 streams and reserved 598 of 900, and 179 openings were refused.

**Cause.** The ledger sees 4,096 s ahead, and books a later lease as one that never ends. A stream made a lease for each of its pieces, so its far pieces added up.

**Fix.** A stream books no more pieces after its first endless one.

**Cost.** None. It reserves 59 there (simulated).

**Test.** `StreamLease.CountsForOneStreamHoweverFarAheadItsPiecesAre`, and `tests/scenarios/hard/long-film-counted-many-times.toml`.
