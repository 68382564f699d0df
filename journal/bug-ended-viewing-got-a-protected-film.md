# An ended viewing got a protected film in the clear

**Found by:** A tester (a model). One screen played a clear film by HLS and went on to another. A second only read the playlist. After `titles protect`, the old URLs of both gave clear MPEG-TS. 4.0.0 gave 403.

**Cause.** A gateway lets a viewing finish under the protection that it began with. But a node asked whether a viewing had ended in those two ways only if no newcomer could open the title. With a good token it took the grant up unasked.

**Fix.** A gateway's viewing that is older than the film's protection gets what no newcomer could. So its return needs the same search as one with an expired token.

**Not taken.** That search for every grant of a protected film. By reading, an app that shows adverts for over a minute after its manifest would then be refused, though its token is good.

**Cost.** While the store is silent, such a viewing comes back only on a server's word.
A second tester (a model) also killed an access node, so that no server could vouch, and four open viewings got 503 at another gateway. Before the fix they went on.
We kept the fix, since that takes three faults and the leak took none. `ViewingBeforeAProtection.ExpectedToFail*` shows it.

**Tests.** `ViewingBeforeAProtection.*`, of which the two named `IsOver*` failed before. The tester's script now gets 409 and 403.
