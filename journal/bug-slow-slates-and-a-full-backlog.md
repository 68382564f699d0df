# Slow slates filled the backlog, and a full backlog scrambled pictures

**Found by** a model, as a tester, on real processes, with a feed of 80 Mbit/s so that 512 MB last 53 s.

| Case | Before | After |
|---|---|---|
| Both recorders are down for 150 s | They gained 1.5 s a second, and lost 74 s that came while every node ran. 4.0.0 lost none | They caught up in 56 s, and lost none |
| Two servers are down for 68 s | 49 s were lost, and scraps of pictures ran backwards. 4.0.0 scrambled too | One gap of 14 s |

Each "after" is one run, and the two shared three cores.

**Causes.** The first came with [bids](bug-the-recorder-that-heard-less-wrote.md). A flawed block waited for a rival at an earlier block, which might have more of it. The standby looks only every 150 ms, so a run of slates went at that pace. Each slate was also encoded afresh.

A full backlog dropped single packets from its front, just where the decoder read, with no mark of a loss. The decoder kept old pictures and gave them later.

**Fix.** A blank bid says for how many more blocks that recorder has nothing, and nobody waits for it on those. The slate is encoded once.
A full backlog takes nothing until a sixteenth of it is free, and the decoder then starts afresh. That is a dropout, which the cutter knows.
Dropping the oldest in large pieces was rejected: the slates for each piece would hold up the very pictures that must make room.

**Tests.** `Bids.NobodyWaits*`, `AFeed.ThatWasAwaySaysHowLongItHasNothingFor`, `AFeed.ThatOverfillsItsBacklogLosesOneRunOfPictures`.
