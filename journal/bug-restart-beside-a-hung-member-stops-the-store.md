# A restart beside a hung member stopped the store

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** One member's etcd hung while its guard answered. Another was restarted by SIGTERM, and waited with "it is catching up" until the first was back.

**Cause.** Both other guards said "running", so the member chose to rejoin, which needs those two to commit a write. It never fell back on its seal.

**Fix.** After a rejoining has failed, a member that has a valid seal resumes on it. A member that stops leaves its seal with a peer that is not stalled, as the other's guard may restart its etcd and forget.

**Cost.** Such a restart takes up to 4 s longer than one beside a dead member, for the try that fails.

**Tests.** `OneBadMember.ThatHangsLetsAnotherRestart`, and `Rejoin.AMemberFallsBackOnItsSealIfTheOthersRunButTakeNoWrite`.
