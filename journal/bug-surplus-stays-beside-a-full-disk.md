# Surplus copies stayed beside a full disk

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** While a server that ranked for a film had a full disk, no other deleted a fourth copy of that film.

**Cause.** A copy went only when the holders were the keepers. The keepers included the full server, which never became a holder.

**Fix.** A copy goes once three holders have each read theirs through, whoever they are. That came with the rule for deleting copies, before the report was read.

**Cost.** None of its own.

**Test.** `ASurplusCopyGoesBesideAServerThatTakesNoFilms`.
