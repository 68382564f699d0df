# A repeated ingest in another time zone reopened a licence

**Found by:** A model, in a review of the fixes to ingest.

**How it showed.** A licence was ended with `titles describe`. The unchanged library was ingested again under another `TZ`, and the licence was open again.

**Cause.** A sidecar's checksum covered the instants that its times came to, so in another zone it passed for a new one.

**Fix.** The checksum covers the times as they are written.

**Cost.** A window that was read in the wrong zone is mended by `titles describe`, and not by a repeat.

**Test.** `test_a_repeat_in_another_time_zone_undoes_nothing`.
