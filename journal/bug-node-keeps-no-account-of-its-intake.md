# A node keeps no account of what it takes in

**Found by:** A model, [on real links that were capped](real-links.md), as a suspicion. It is still open.

**How it shows.** A lone node's link brings it 80 streams, and its budget is 150. It admits 120 viewers who share nothing, and 14,671 frames are gaps (simulated).

**Cause.** The link meter watches only what a node sends. Servers each see a little loss, and none sees the sum.

**What was tried.** The node stopped taking newcomers for good once it asked again for about a tenth of its packets. The case then had no gap. But a server's failure looks the same: `restarted-server-left-no-room` held 66 viewers, for 97.
It would have to tell loss from all servers from loss from one, and to find out when the link has healed. That was not built.

**Test.** `Intake.ExpectedToFailANodeAdmitsNoMoreThanItsLinkBringsIn`.
