# A recording kept its key after a leak

**Found by** a model, by reading. The manual said that a recording has no master, and so cannot get a new key.

**Cause.** The manual was wrong. Each asset that ingest makes has a new key, and `kvod export` gives a master. Nobody had tried the two together.

**Fix.** The manual has those steps, and the program is unchanged. On real processes the pictures were copied, the film kept its id and every frame, and a purge left only the new edition.

**Limit.** The order's `--keep` erases only the editions that recorders made.

**Test.** `test_a_recording_is_replaced_whole_by_its_own_export`.
