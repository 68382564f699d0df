# A full node with no peer could not hide loss that began later

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A lone node filled up on clean lines, which then lost 9%. Its viewers had about 1,600 stalls in 50 s.

**Cause.** Leases for repair shrink as lines prove clean, and newcomers got that room. In a hub the leases can grow back into the room for a failure, but a lone node has none.

**Fix.** Its newcomers leave room for every line to become lossy, beside what it has leased.

**What failed, and wrong guesses.** Adding that room to what its viewers would need after a restart refused 70 of a crowd of 400 that takes one stream.

**Cost.** A lone node of 100 streams admits 81 viewers who share nothing, where it admitted 91 (simulated). `one-neighborhood` holds 4,352 of its 4,375, and so misses its target of 4,360 (planned).

**Test.** `tests/scenarios/old-bugs/lone-node-left-no-room-for-repair.toml`: 1,540 stalls before, none now.
