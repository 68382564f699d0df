# No ingest changed a leaked key

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** The manual says that after a leak only a new ingest changes a film's key. `ingest --replace` said "already there". It said so too for a film that no longer fitted a lowered `bitrate_kbps`.

**Cause.** The same master was always skipped.

**Fix.** An asset's receipt has a mark derived from the cluster's keys, and the rate that it was made for. `--replace` makes it anew, once, if the keys differ or the rate is lower.

**Not chosen.** Making the film anew at every `--replace`, which is what the tester's script expects, as it changes no key. An interrupted run would start from the beginning, and several machines would each redo the others' films. A new key is also worthless while the leaked one still opens the store.

**Cost.** After a change of the cluster key, `--replace` on a library makes every film anew. A lowered rate does so even for films that still fit.

**Test.** `test_a_replace_makes_a_film_anew_for_a_new_key_or_a_lower_rate`.
