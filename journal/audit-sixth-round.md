# A sixth audit, and the leads

All testers were models that had written none of the code, and worked on real processes. [The list of bugs](bugs.md) has a page for each find that was worked on, and
[the page of known issues](../docs/known-issues.md) those that are open.

## What was found

| Looked at | Finds | Made by the cure |
|---|---|---|
| The code after [the fifth audit](audit-fifth-round.md): the core; the clients; the operator's tools | 3, 9 and 10 | |
| The audit's households | 4 | |
| The cures for the box, sessions and `status` | 5 | 2 |
| The cures for the gateway | 2 | 2 |
| The cures for ingest and backups | 6 | 6 |
| The cures for admission, links and the members | 0, lightly tested | |

The cures for those last 13 have had no further tester. How ingest knows a film again has now given finds in four audits running. Nearly all the lost places were of one kind: a screen that was cut off,
asleep or frozen came back and took the place from one that the viewer had gone to. Each kind of player had its own way of doing that.

[The leads of the box and the tools](leads-of-the-box-and-the-tools.md) gave a crash and an outage that no tester had met.

## The record of clients

An independent checker judged 11 random runs with 131 faults, before these cures. In 1,097 sessions, 961 resumes, 5,410 saves and 342,962 decoded pictures there was no wrong frame and no lost save or bookmark.
Outside total outages there was no gap, and four stalls of at most 245 ms, of which two beside a lossy node broke `isolation`. It caught all ten faults that were planted in a record. Its three finds came from reading the code.

## The storm of 6,000, on real processes

6,400 viewers at 24 kbit/s on three access nodes, of whom 6,000 rewind within 10 s. Ten seconds later a node is killed. This was before these cures, on 23 cores.

| Seed | Outcome |
|---|---|
| 1, 2 | No stall or gap. The two nodes that were left ran at most 58% of the time in the first |
| 3 | 138 viewers stalled or had a gap after the kill, and 48 frames were lost. The two ran up to 88% of the time, and others had begun to use the machine. All was well 10 s after the kill |

The third may be the node that its processors limit, and that is slow to adopt a peer's viewers. Its history was not kept.

## Households

`households` ran on four cores of a busy machine, with about 1,100 sessions and 25 faults a seed. The program changed between seeds, as cures landed. No run lost a place or a bookmark, or undid `forget`.

| Seeds | Findings |
|---|---|
| 11, 12 | [The limit on screens was late](bug-limit-late-after-a-restart.md) 9 and 10 times, and a block once in each |
| 13, 14, 15 | The limit 3, 1 and 3 times, once for [want of seats in a new store](bug-new-store-knows-no-seats.md); a block once; [two records said `lost`](bug-last-word-is-dropped-by-a-peer.md); two false alarms of the audit |
| 16 | A limit of two was late twice, which is open. A block took 5.1 s, with two nodes of three just cut from the store. [A record had the wrong reason](bug-renewal-crosses-a-withdrawal.md). One false alarm |
| 17 | Every rule kept |
| 18 | The same wrong reason, before its cure |
| 901, 902 | The limit was late 4 times, twice for [a box that went home to a cut node](bug-box-that-goes-home-to-a-cut-node-loses-its-seat.md). In 902 other tests shared the cores, and 12 openings were refused as busy |
| 903, 904 | Starved by other tests: scores of refusals, and the limit late 2 and 3 times |
| 905 | After the cures, the limit held. 66 openings were refused while compilers shared the cores, so no seed has yet kept every rule on this code |

A first try failed because the audit rolled a member back to a disk of the store that it had since wiped. The member rightly waited for the operator.

## Fresh evenings

Simulated swarms of fresh seeds, on the code of different hours: 197 of 200 and 124 of 128 pass. Five that failed were traced later: [830150 and 860090](bug-reboots-wait-for-servers-starts.md), [860003 and 860006](bug-evenings-that-still-fail.md), and [860044](bug-rush-on-a-lone-node.md).

## Tests that were changed

A model that had written none of the changes read them all.

| Test | Verdict | Since then |
|---|---|---|
| Evening 810116, whose expected failure was removed | Weaker: it failed again, in another way | It is expected to fail again |
| Evening 820281 as a case, with 95 viewers for 105 | Weaker, and needlessly | It has 105 |
| Evening 820077, which now passes | No test kept it | It is an ordinary test |
| `kvod check` lets a full synch buffer excuse a refusal | The old rule was wrong, but the excuse was too wide | It counts only once the buffer is full |
| `policed-link` got a slow ramp when a rush failed | Eased | The rush is an expected failure |
| The RTSP probe of 60 frames, for 100 | Weaker | It has 100 |
| The page's gap tests try again if the box was held | The old test was wrong, but the new one took that on trust | It checks that no frame was skipped |
| The tests of lasting troubles | All their checks are back, with longer waits | The waits are as they were |
| The audit's `rekey` of 260 s | Rightly longer, but its storms end at 75 s | They go on to 225 s. It has not been run so |
| The audit excused a stall by the viewer's next press | Laxer than the manual | Removed |
| The audit's start on a lossy line, and refusals after a power cut | The old rules asked more than is promised | |
| The households' last place may lag 5 frames, and goes with `forget`; their rollback | The old rules were wrong | |
| Some twenty others | As strict, or stricter | |

The changes in the last column have not been checked again.
