# A node kept no account of what it takes in

**Found by:** A model, [on real links that were capped](real-links.md), and then [on separate machines](a-million-homes-on-separate-machines.md).

**How it showed.** In two ways, both simulated here.

| Case | Before | After |
|---|---|---|
| A full pair with budgets of 175 loses a node. The survivor's link brings in 180, behind a queue of 5 ms | About 10,000 frames in gaps, on six seeds of six | No gap or stall, with the same 145 viewers |
| A lone node with a budget of 150 has a link that brings in 80 | 14,671 frames in gaps | None |

**Cause.** A server sends a start or a repair as fast as its own link allows. Nothing bounded the sum of several, so a failover overran the link, and repair kept it overrun. And only the way out was measured.

**Fix.** `IntakeShares` deals the link's spare out to the servers that owe film, and a lane holds all but a stream's own pace to that share. `IntakeMeter` says how wide the link is: the budget, until what arrives shows otherwise.

**What failed.**

| Try | Result |
|---|---|
| Shares always in force, and never more than the budget | Seven fault tests that had passed failed. A full node on a wide link could no longer catch up after a cut. So a link may prove itself wider, and small bursts go unrationed |
| Any loss from most servers makes a finding, which then rises faster and faster | The waiting newcomers overfilled the link again after 12 s: 287 frames in gaps |
| Loss at the best load so far makes a finding | On real processes, starts that overflowed a short queue passed for a link of 63 streams of 175, and 14 viewers stalled. The arrivals must now be even too, and a burst that loses film brings the shares into force |

**On real processes.** pair-on-real-links was scaled to 1.5 Mbit/s and 85 s, in network namespaces, with `tbf` at 275 Mbit/s both ways on each access node. The machine was shared with compilers.

| Program | Servers' budget; queue | Stalls; frames in gaps | Packets dropped on the survivor's way in |
|---|---|---|---|
| Before | 130; 19 ms | 24; 264 | 1,006 |
| Before, twice | 130; 10 ms | 0; 0 | About 4,400 |
| Before | 400; 10 ms | 0; 0 | 7,731 |
| After | 400; 10 ms | 0; 0 | 362 |

So one machine shows the overrun and its end, but showed harm only once in four, and that may have been the busy machine's. Separate machines have not been run again.

**Cost.** No viewers. While shares are in force, starts at one node divide its spare, and trains are a third as long, which takes more of the servers' processor time. That was not measured.

**Left.** A link that narrows inward under a steady load is not found, since it looks like a lossy one.

**Tests.** `IntakeAsWideAsTheBudget.*` and `Intake.ANodeAdmitsNoMoreThanItsLinkBringsIn`.

## What a tester then found

A model put `tbf` with 80 ms of queue before a lone node, at 80 streams for a budget of 150. In three runs of three the node admitted too many, and viewers had lasting gaps.
`intake_narrow` did not show, and the three sound servers cut themselves to between 4 and 52 of their 1,000 streams. The earlier program did the same.
By reading, the node's meter needs loss, and each server's meter sees the queue's delay first. [That has its own page](bug-servers-were-blamed-for-a-nodes-queue.md).
