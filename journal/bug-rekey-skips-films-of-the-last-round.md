# A film of the last round of a key change got no new key

**Found by:** A model, as an independent tester of the fixes to the catalog.

**How it showed.** A film was ingested after `keys --drop-previous`, and before the members were restarted, so the old key could still read its own. `--replace` later called it "already there".

**Cause.** The receipt went by the keys file alone.

**Fix.** It also notes whether a member still takes a previous key, which each guard reports.

**Cost.** Ingest asks the members once for each film that it makes or replaces.

**Test.** `test_a_replace_makes_a_film_anew_for_a_new_key_or_a_lower_rate`.
