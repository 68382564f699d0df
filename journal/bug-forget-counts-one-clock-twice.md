# `forget` counted one wrong clock twice

**Found by:** A model, as [tester](audit-ninth-round.md). This is what its first cure left.

**Cause.** With one member down, the command's own clock broke the tie between the other two. On a member's machine, that is the member's clock again. Too early a date stops no session, and too late a one bars those that are to come.

**Fix.** For `forget`, the machine's clock has no vote, so it refuses when the two differ by a second or more.

**Cost.** It also refuses on a machine whose clock is right, until the member is back or the clock is mended.

**What remains.** `block` and the catalog's commands keep the vote, since a block must not wait for a repair.

**Test.** `test_forget_does_not_count_a_members_wrong_clock_twice`.
