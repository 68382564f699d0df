# The same CPIX file was refused after the upgrade

Found by a model, as a tester of the new rules for keys. The upgrade's ingest said "has other keys" of a file that 4.0.0 had taken. A film whose file names no system also kept its ClearKey licences.

**Cause.** Ingest compared the whole protection, and the same file now gives another licensor or HLS tag.

**Fix.** Only ids and secrets must agree. The rest is taken from the file, and ingest says so.

**Test.** `Decisions.TheSameKeysMayBeOfferedOtherwiseButNotChanged`.
