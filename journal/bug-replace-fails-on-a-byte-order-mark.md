# `store replace` failed on a byte-order mark

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** If the cluster file began with a byte-order mark and had a member's address on its first line, the command exited 2 and changed nothing.

**Cause.** The parser's columns leave the mark out, and the edit counted it.

**Fix.** The edit skips it.

**Cost.** None.

**Test.** `ClusterTest.IsGivenAMembersNewAddressOnTheLineOfItsByteOrderMark`.
