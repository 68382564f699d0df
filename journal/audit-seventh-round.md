# A seventh audit, and the last runs

All testers were models that had written none of the code, and worked on real processes. [The list of bugs](bugs.md) has a page for each find that was worked on, and
[the page of known issues](../docs/known-issues.md) those that are open. Testing has not come to an end of its finds: every tester here found something.

## What was found

| Looked at | Finds | Made by the cure |
|---|---|---|
| The code after [the sixth audit](audit-sixth-round.md): the core; the clients; the operator's tools | 5, 7 and 13 | |
| The cures for ingest and the catalog | 7 | 6 |
| The cures for the gateway | 2 | 2 |
| The cures for the core | 3 | 2 |
| The earlier finds' scripts, run again | [1](bug-power-cut-just-after-an-ingest.md) | |

Of the ten that cures made, eight were mended, [one cure was undone](bug-room-kept-twice-beside-a-lossy-server.md), and [one is open](bug-dead-box-keeps-its-seat.md): a dead session can stop a box that comes back.
No tester has tried those mends, nor the cures for `drain` beside flash, for Space, and for the disks' record. How ingest knows a film again has given finds in five audits running.

The real storm collapsed on the code of the sixth audit. [An earlier cure of ours was the cause](bug-late-node-sends-no-film.md).

## The record of clients

An independent checker judged real boxes under load. It caught all ten faults that were planted in a record.

| Code | Loads | Faults | Sessions | Pictures | Saves | Resumes |
|---|---|---|---|---|---|---|
| Before these cures | 17 | 275 | 1,770 | 708,372 | 10,025 | 1,545 |
| After all but the last two changes | 8 | 136 | 794 | 296,182 | 4,193 | 682 |

Neither had a wrong frame, or lost a save or a bookmark. The second had 18 flags. Two are stalls of 0.2 and 0.9 s, from a failure 30 ms after a skip, which is a known issue.
Two are openings of 5 and 6 s, which is within the 15 s that are allowed; one of those was not traced. The tester put the other 14 down to the checker. The crowd beside them broke `isolation` in two loads, and its 637 violations in the one with four total outages were not judged one by one.

That checker does not judge the gateway, ingest, the operator's tools, upgrades, restores or moves of members. Other testers tried those, without such a record.
Whole upgrades from 1.0.0 and 2.0.0 lost nothing, before these cures and after most of them.

## Runs

All were on a busy machine, and on builds of the last two hours. Only the five nodes and the last row are of the very last code.

| What | Result |
|---|---|
| The scripts of the finds in 2.0.0 | 132 of 137 pass. Three speak the wire of 2.0.0 and cannot run, one timed out in its ingest, and one showed [a race](bug-power-cut-just-after-an-ingest.md) that was then cured. Those two pass on the last code. The rewind storm's script is counted below |
| The storm of 6,000 and a kill | [Every promise kept in three runs of three](../docs/figures.md#a-storm-and-a-failure-on-real-processes). One more each showed how it fails at 7,600 and 9,000 viewers |
| `tests/network-faults`, four cases at a time | 30 of 31. `street-goes-dark` could not admit its crowd beside the others, and passed alone |
| Fresh evenings | 776 of 800, on four builds, and none with a wrong answer. The target of 1,000 in 1,000 is missed |
| The audit's `full-and-ahead` and `grey`, 40 fresh variants each | 40 and 37 |
| The audit's `households` | None of six seeds kept every rule. Two showed a bug that was then cured, and three were starved of processor time. On the last, two households were over a limit of two for too long during a rolling restart, which looks like the known issue. No finding that was read concerned a place, a bookmark, a block or a record |
| friday-night, friday-flash, match-night and cup-final, planned | Targets met, with the same figures as before these cures |
| Five access nodes on one core, once | No collapse. 4,794 frames of 618,000 were in gaps, all within 10 s of the pause |
| power-back, openings, peer-down and the seven simulated targets | Met, after the first of these cures |
| Tests that used to fail now and then, 30 times each | The disks, hls.js, HLS's packaging and GStreamer by TCP passed 30. GStreamer by UDP failed twice, at a load of about 100, for a cause that was not proved |
| `make demo` in a minimal Debian 12 | Passes |
| The tests of ingest, disks, the catalog and restores | 23 of 23 suites |

Not run: the targets that need `kvod run`, grey-failures on seeds 5 to 9 among them; `make audit` as a whole, and so its longer `rekey` and `packing`; `short-queues` 15 times; a store member's rejoin on one core.

## Tests that were changed

A model that had written none of the changes read them all, and those that the sixth audit had left unchecked.

| Test | Verdict | Since then |
|---|---|---|
| A lapsed node's takeover | Weaker: 5 s had become 60 | Put back, and checked again |
| An RTSP player that connects again | Slightly weaker | Put back, and checked again |
| The open evenings | A crash counted as the expected failure | Each names its promises, and must fail. The liars' test has since had `silence` added to those, which it broke before these cures too |
| A restore while a generated film is watched | New, and under load it can pass without the save | As it was |
| mpv by UDP, and HLS behind a proxy | Expected to fail, but not held to it | As they were |
| All others | As strict, or stricter | |
