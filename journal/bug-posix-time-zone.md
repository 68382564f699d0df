# A time zone that could not be loaded was read as UTC

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With `TZ=CST6CDT,M3.2.0,M11.1.0`, or a misspelt zone, windows opened six hours early.

**Cause.** `absl::LocalTimeZone` loads only files, and falls back to UTC.

**Fix.** A time with no zone is refused while `TZ` cannot be loaded. `mktime` would read the POSIX forms, but takes a misspelt name for UTC too.

**Cost.** Those who set `TZ` in POSIX form must name a zone.

**Test.** `test_a_zone_that_cannot_be_loaded_is_not_taken_for_utc`.
