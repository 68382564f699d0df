# Late on a full cluster

## The problem

At the first release 26 of the swarm's first 10,000 seeds were late, and three of the audit's 180 simulated records had a
stall. Those seeds had been tuned against. Of 3,000 that nobody had seen, 15 failed, and one of them broke `order`.

Any change reshuffles what a seed does, so a seed that passes says little. We traced each failure block by block, through server,
node and box, and judged cures on a *hard set*: 19 of the failing scenarios and the audit's three, each under ten seeds.
The release fails 88 of those 220 runs. A difference under about 7 is noise.

## What was wrong

| Seen in | Cause | Cure |
|---|---|---|
| 2896, the audit | The lead debt is a forecast. It knows nothing of repair, so a server that was already late let more starts in | Starts wait while the sender is in fact behind |
| 7723 | A ride gave way to its box's patch for 12 s. All of that then counted as overdue normal play, and went ahead of everybody | Giving way is no debt |
| 7723 | Bursts spent a second's budget in one clump, and the window then let nothing out | Bursts are spread, and leave a stream free |
| 127 | The play that ends a scan cannot wait, and nothing limited how many scans began | A scan waits while its node is behind |
| 1648 | A rewind reached the start with no reservation to trade, we think, and its play queued as a control | It ranks with a rebooted box |
| The audit | Merges filled a 15 s buffer, so a storm's leads were evicted before they were sent | At least 8 s is left for them |
| 393, 6900 | Idle scan pictures outlasted blocks that had been sent 50 ms before. The box's later holes then took its whole allowance for fetching, and the first waited 3 s | Such blocks go last, and the allowance keeps a second for the next hole |
| 7270, 11471, 319 | A blank box waited 2 s at a node that had no server or no room, or dropped a suitor just as it granted | It is told to try elsewhere, does so after 1 s anyway, and keeps the suitor |
| 12374 | Rebooted boxes on several nodes took turns in no order, and one waited 5.5 s | After 3 s they stop waiting for a quiet moment, one every 0.2 s |
| 7258, 21763 | A block was lost whole. Later film put off the box's ask, or a burst swallowed its asks | It asks at once and insists |
| Reading | A refused resume counted its tries, and a dead node could take the turn of the only one that knew the box | Each node gets its own turn |

Two findings broke `order`, and both were in the release. In seed 10202 a scan was pressed during a scan's gap while a seek waited:
the seek showed six frames, and the scan went back to where it had been. In the other, a press released the picture that a
scan was holding for a waiting play, which then went back eight seconds. `kvod check` catches that only when the two fall in the
same microsecond, since it lets play start from the picture at the press; a test of its own now guards it.

Seed 10484 was the checker's mistake. It took the end of a short cut from the store for the end of a long cut from everyone.

## What was tried

Each row is alone on the release, but for the cure of 7723's debt and the insistent asks, which all have.

| Change | Of 220, failed | Violations of `isolation` |
|---|---|---|
| None at all | 88 | 616 |
| Starts wait while a sender is behind | 63 | 107 |
| Eviction and the allowance | 67 | 583 |
| ... and 8 s of buffer kept free | 57 | 490 |
| Bursts spread | 72 | 372 |
| Starts wait while the buffer evicts what is wanted. Not kept | 75 | 520 |
| Streams with a full lead lend it to those without. Not kept | 76 | 658 |
| Repair before late normal play, and a fetch at the box's first ask. Not kept | 94 | 2,650 |
| What was kept, at 130435e | 29 | 57 |

Our first guess was the order of sending: that the sender should serve true deadlines, and that repairs deserved more. Lending
did nothing once starts were held back (27 with it, 24 without), and favoring repair made things far worse. On a sender that is full,
the order only chooses who is late. What helps is to let less in.

Also built and dropped, since the hard set did not move: evicting the pinned block that lies furthest from its reader, looking
for a hole again while waiting, and ranking a starving box's renewals with reboots or with failover, which was worse. Hurrying a
blank box after 2 s, not 3, took `isolation` from 2 violations to 7. These were settings of a scratch build and were never committed.

## What is left

| Simulated | The release | Now |
|---|---|---|
| The audit's 180 records | 3 late | None, at 8d7a609 and on two earlier builds |
| Seeds 10,001 to 13,000 | 14 late, 1 wrong | 10 late, just before 00bf384 |
| Seeds 1 to 10,000 | 26 late | 23 late and none wrong, at 8d7a609 |

So the swarm's total has hardly moved, though the hard set has. Seeds 393, 6900 and 7723 pass, and others that lay near the edge
now fail. Of the 23, 21 are undersized, and 13 failed in the release too. At this rate about half of all changes to timing will
break one of the 320 seeds in `make test`.

In ten, two or three access nodes, or two servers, are down at once: 403, 2033, 2379, 4143, 4710, 4744, 6803, 7473, 8428 and 8803.
Admission keeps room for losing one. In 4744 one node of 18 streams is left for an audience of 25. We traced four such seeds
among the later ones (11641, 11705, 12309, 12653), and in each the stalled viewer waits for a survivor that has reserved all that it
may. No order of service cures that. The promise of a resume is for one failure, but the checker starts its 5 s again at the
second, and we have left it so. Most of these [were cured later](when-two-nodes-are-down.md).

The other 13 are not cured. Seed 1032 has no fault: a seek on a lone server of 12 streams takes 1.5 s, and the old picture runs dry.
In 3230 a rebooted box is blank for 22 s. A lone server keeps no room for a failure, so controls can take all of it, and we think
that is the cause of both. For 1032 [that guess was wrong](leads-that-were-never-built.md).

A box was also refused if it rebooted before its first save and its node failed too, as in seed 3944. We considered having it show its
ticket to a second node. That needs a handshake, so it would only shorten the time. [The servers now witness it](witnessing-an-admission.md).
