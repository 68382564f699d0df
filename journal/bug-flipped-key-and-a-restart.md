# A flipped key, a restart and a copy left no way to choose

**Found by:** A model, in a review of the fixes to the store.

**How it showed.** A key flipped on one member, which restarted before any check, and another member had its database. Nothing was lost, but two members stayed out of use until an operator chose a side.

**Cause.** No checksum covers a key. A running etcd's index shows the flip, but a restart builds that from the damaged file.

**Fix.** The sound member's index is evidence too, if its database has matched an independent one since it started. So when two sides have one write, with the same revision and value, under different keys, the side with such a witness is right.
The rule is that narrow because a witnessed member can still go wrong in other ways, as by misjudging a condition.

**After a cold start.** If the sound member restarted too, an operator still had to choose. We looked for evidence that outlasts a restart. A stored hash is void at the next compaction, and the logs and the copy's old database each lack some keys.
Only a checksum of the key in each value will do. Conditions compare whole values, so we first thought that every stored one must be rewritten. That was wrong: a value can say by itself whether it has such a mark.

| Where the mark lies | Why not, or why (reasoned; only the last was built) |
|---|---|
| After the value, stripped on reading | A condition cannot know whether the stored value has one. Comparing with a range would double the conditions of every save |
| In the value's checksum, under a new version | It costs no bytes, but nodes of 3.0.0 could read no new value during a rolling upgrade |
| **In a field that older programs pass over** | Chosen. Writes, conditions and reads XOR the key's CRC into it, so no other code sees it, and a condition always gives the stored bytes |

The mark counts only between two members that have one write under different keys. A node of 3.0.0 may copy a value to another key, so a wrong mark alone proves nothing.

**Values of 3.0.0.** In 4.0.0 they had no mark until they next changed, so a flip of such a key before a cold start still needed an operator. Since 5.0.0 the first member marks them all once, a few at a time, and a restore marks what it brings back.
Old nodes can no longer write, so none comes later. A flip before that round has ended still needs an operator.

**Cost.** Six bytes in each value, and one rewriting of each old one.

**Test.** `FlippedKey.*` and `KeyMark.*`.
