# A flipped key, a restart and a copy left no way to choose

**Found by:** A model, in a review of the fixes to the store.

**How it showed.** A key flipped on one member, which restarted before any check, and another member had its database. Nothing was lost, but two members stayed out of use until an operator chose a side.

**Cause.** No checksum covers a key. A running etcd's index shows the flip, but a restart builds that from the damaged file.

**Fix.** The sound member's index is evidence too, if its database has matched an independent one since it started. So when two sides have one write, with the same revision and value, under different keys, the side with such a witness is right.
The rule is that narrow because a witnessed member can still go wrong in other ways, as by misjudging a condition.

**What it leaves.** If the sound member restarts too, an operator must still choose. We looked for evidence that outlasts a restart. A stored hash is void at the next compaction, and the logs and the copy's old database each lack some keys.
Only a checksum of the key in each value would do. Conditions compare whole values, so that means rewriting every stored one.

**Cost.** None.

**Test.** `FlippedKey.AndItsCopyAreMendedByTheMemberThatRanThroughout`, and `FlippedKey.ExpectedToFailAndItsCopyAreMendedAfterAColdStartToo`.
