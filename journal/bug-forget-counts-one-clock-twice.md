# `forget` counted one wrong clock twice

**Found by:** A model, as [tester](audit-ninth-round.md). This is what its first cure left.

**Cause.** With one member down, the command's own clock broke the tie between the other two. On a member's machine, that is the member's clock again. Too early a date stops no session, and too late a one bars those that are to come.

**Fix.** For `forget`, the machine's clock has no vote, so it refuses when the two differ by a second or more.

**Cost.** It also refuses on a machine whose clock is right, until the member is back or the clock is mended.

**What remains.** `block` and the catalog's commands keep the vote, since a block must not wait for a repair.

**Test.** `test_forget_does_not_count_a_members_wrong_clock_twice`.

## What a misdated block did

By reading: a block's date ends the grants from before it, also after the unblock. One that is a day ahead so ended every grant of the next day, and one that is behind spared old ones.
No grant is given during a block, so `unblock` now moves that date to within 5 s of its own (`Viewing.BeforeAMisdatedBlockEndsAndOneAfterItGoesOn`).
The date that `subscriber show` prints is still wrong, and so is that of an `unblock` by the same clock. To refuse as `forget` does would leave the subscriber watching.
