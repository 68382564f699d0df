# With one small server, a large one's death barred every newcomer

Found by a model, as an independent tester of the fixes for 3.0.0. It came with [the room for a failure among unequal servers](bug-restarted-server-leaves-no-room.md).

**How it showed.** Of servers of 400, 400 and 30 streams, a large one died. The other sent 57 streams, and none of 10 newcomers got in.

**Cause.** A dead server counted as an empty copy of the smallest live one, so room was kept for a second failure.

**Fix.** It counts at the size that it last reported. One that has never been heard counts as the largest live one.

**What was not done.** Always taking the largest would let a small server's death fill a large one beyond what the rest can bear when it is back.

**Cost.** Newcomers who come during a failure may use the room for a second one, as they do among equal servers.

**Test.** `UnequalBudgets.ASmallServerBarsNoNewcomerWhileALargeOneIsDown`: 70 watched before, and 80 do now.
