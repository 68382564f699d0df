# Auditing the promises from outside

`kvod check` was written beside the code, so the two could be wrong in the same way. The audit in
`tests/audit/` was written from the promises' wording and the manual, without reading the checker,
the history's recorder or the report. It did read the box and the policy, to trace what it found.
It has been made three times: for the first release, [at e26428e](#the-repeat-at-e26428e) and [at 692bfce](#the-repeat-at-692bfce).

## What is promised, and how it is tested

*History* is the record of `simulate` and `run`. *Live* is real `kvod watch` processes, known only by
their pipes, on an ingested film whose pictures carry their own number.

| Promise | Tested in | Found |
|---|---|---|
| Frames come in order, once, from exactly the one asked for | history, live | **Broken** (1), fixed |
| A scan shows key frames from the nearest, in its direction, at its speed; play goes on from the last | history, live | Kept |
| A skip lands that far from the picture; positions are clamped; the end closes the session | live; the last two in both | Kept |
| Every picture is the asset's, even from a wiped or corrupt server | live, by checksum of decoded pixels | Kept |
| A frame is shown or named in a gap within 2 s; stalls total at most 2 s in 10; an interruption follows 10 s of gap | history, live | Kept |
| An opening shows a picture within 5 s of admission | history, live | **Broken** (5); kept at 5afae8a |
| Playback speed never changes | history, live | Kept |
| One viewer's actions never disturb another's play | history, live | **Broken** (2, 3, 4), mostly fixed. At 692bfce, 2 of 2,640 fresh records (9) |
| Admitted viewers and rebooted boxes are never refused; pause is at once; the picture goes on while a command waits | history, live | **Refused reboots** at e26428e (6); kept at 692bfce |
| A box that only claims to have rebooted is a newcomer | `door` | Kept |
| No newcomer gets in while a command has waited 5 s | history | Broken in one variant on an early build; not traced, and not seen since |
| A resume gives the last acknowledged position or a later one, and every acknowledged bookmark, through wiped and rolled-back members and a stop of all three | history, live | Kept |
| Saves survive a crowd's second night on one store | `encore` | Kept |
| A resume is linearizable and fences older sessions; no bookmark is invented; nothing is acknowledged with two members down | history, live | Kept |
| Play resumes within 5 s of any one failure | history, live | Broken along with (4), and once at 692bfce (10) |
| With two access nodes down, boxes find the nodes that have room | `two-down` | Kept |
| No node or box passes its budget | history | Kept |
| The report counts what the history holds; a seed replays exactly | history | Kept |

Promised in the manual and left to their own tests: ingest and its limits, refill rates, backup, retiring
a title, the limit of 200 bookmarks, draining, tokens, RTSP and the web player, sound, and every figure
for sharing and speed. Network cuts are made only in `simulate` and `run`, and live boxes are not paused
or starved themselves.

## What it found

The five scenarios as first written passed, and 300 variants with other seeds and faults gave no wrong
frame. Findings 1, 2 and 4 came in force only once the variants also drew buffers and frame rates.
Finding 3 came from asking whether the cure for 2 was needed at the access nodes too. All were found in
`simulate`, where a busy machine cannot be the cause.

1. **A frame was shown twice** (`simulate-pairs-3`, `-23`). Seek, scan and play within 0.2 s: play named
   its frame at once, then waited behind the seek while the picture moved on. `kvod check` passed both
   histories. The audit holds each command's frame to the picture before it. Fixed in cc59dd6.
2. **Fifty reboots in 2 s gave bystanders stalls and gaps** (15 of 60 variants of `full-house`, no fault
   near). A rebooted box had a failover's priority, which never waits for a lead to be affordable. In
   e178918 it waits. That was tried three ways, the last two with the cure for 3 in place:

   | A rebooted box waits for a lead | Result |
   |---|---|
   | Like a control | 4 of 60 variants of `full-house` broken, but an access node's test and one swarm seed failed |
   | At the servers only | Tests pass; 13 of 16 variants of `narrow-plant` broken |
   | Everywhere, until twice a control's debt | Tests pass; 7 of 16 broken. Chosen |

3. **With the access nodes full, a storm gave seconds of gap** (`narrow-plant`, 16 of 16, no fault at
   all). The first guess was that the sender starved its backlogs. The victims' histories showed a move
   just before each long stall: a box that was short of film left its node for one that had only queued
   it. Since fa74891 it waits for the grant, and those 16 variants went from 5,389 gap frames to none.
4. **Admission ignored the synch buffer.** With 15 s a node, blocks were evicted before they were sent,
   and fetching them again took about 40% of each server (`simulate-full-house-11`: 342 findings).
   In e178918 a newcomer is refused when there is under 0.9 s for each ring.
5. **Still open at 5afae8a: a bystander's stall in 3 of 30 variants of `full-house`.** Each has one
   stall, which breaks isolation, so `make audit` fails. They were not traced.

   | Variant | At | Viewer | Stall |
   |---|---|---|---|
   | `simulate-full-house-1` | 53.4 s | 64 | 43 ms |
   | `simulate-full-house-12` | 53.1 s | 65 | 250 ms |
   | `simulate-full-house-29` | 52.5 s | 32 | 10 ms |

   At e178918 one variant of `full-house` had a stall. So did `narrow-plant` in real time, and 15 of its
   30 variants had stalls, mostly under 0.3 s, or a rebooted box that waited 5 to 9.4 s for its picture,
   when fifty boxes rebooted at once on full access nodes. All of `narrow-plant` now passes.

The whole audit, run once at 5afae8a, took 3.4 minutes at a load average of 5 to 14:

| Part | Records | Faults | Frames | Commands | Resumes | Records with a late frame | With a wrong answer |
|---|---|---|---|---|---|---|---|
| simulate | 180 | 870 | 36,320,194 | 88,871 | 18,455 | 3 | 0 |
| run | 6 | 29 | 950,616 | 2,894 | 613 | 0 | 0 |
| live | 1 | 22 | 47,024 | 803 | 226 | 0 | 0 |

Just after e178918, 17 records were late and none wrong. That run simulated 44,024,432 frames, so the
same scenarios now play 17% less film. Admission has become stricter since, which is the likely cause,
and part of the gain may come from carrying fewer viewers.

## Where the audit itself was wrong

- Planting faults showed that it let a command's own frame vouch for itself as "the picture on screen",
  so a scan from the wrong key frame passed. That is close to what `kvod check` missed in finding 1.
- Its first two live records had 24 false findings of order. Pictures and notices come down different
  pipes, so it divides the pictures among the commands by fewest misfits. It had assumed that an opening
  always shows a picture, and had thrown away a killed box's last picture even when that was whole.
- It took a save made during a gap, of the last picture really shown, for a wrong place.
- It counts a frame due in the run's last instant, which the report may leave out. It now allows for that.

## The repeat, at e26428e

No wrong frame, lost save or broken budget in 2,623 records. But 23 were late and 3 refused a rebooted box,
all in `simulate` and on full clusters. Five of them are among the default parts, so `make audit` exits 1.

The manual had gained promises that nothing outside had tested, and the default variants had been used to
mend the product, so they no longer said much. The crowd beside the live boxes had never been judged at all.

| New promise | Tested in | Found |
|---|---|---|
| A node short of CPU refuses newcomers, refuses nobody else, and recovers | `starved` | Kept. 96 refusals, all while a node was late or within 10 s |
| A title's further copies serve it; lowering them stalls nobody | `copies` | Kept, with all three first holders dead at once |
| Room is kept for losing a busy title's holder | `blockbuster` | Nobody late in 291 records; two refusals (6) |
| Lines that lose 30% get right frames or explicit gaps, and cost good lines nothing | `heavy-loss` | The first kept. The second broken in 1 of 291 (8) |
| The release's films and saves open unchanged; old and new nodes and boxes work together | `upgrade`, from f25b16c | Kept, with six faults while the versions were mixed |
| A start on a full cluster does not stall others | `turmoil`, `full-house` | **Broken** (7, 8) |
| A block that reaches an access node damaged is replaced | Not tested | See below |

| Part | Records | Faults | Frames | Commands | Resumes | Late | Refused | Wrong |
|---|---|---|---|---|---|---|---|---|
| simulate, variants 0 to 29 | 270 | 1,380 | 67,030,693 | 145,266 | 32,132 | 4 | 1 | 0 |
| simulate, variants 1000 to 1259 | 2,340 | 11,960 | 574,980,272 | 1,237,883 | 275,999 | 19 | 2 | 0 |
| run | 9 | 46 | 1,774,166 | 4,625 | 1,070 | 0 | 0 | 0 |
| `live-1` | 1 | 22 | 47,529 | 798 | 225 | 0 | 0 | 0 |
| `starved-1` | 1 | 9 | 1,301,586 | 1,776 | 506 | 0 | 0 | 0 |
| `copies-1` | 1 | 8 | 1,317,617 | 1,839 | 518 | 0 | 0 | 0 |
| `upgrade-2` | 1 | 6 | 1,318,605 | 1,736 | 504 | 0 | 0 | 0 |

`kvod check` fails 25 of the 26 too. It passes `simulate-turmoil-6`, where a stall of 0.76 s lay across the
fifth second after a failure: the audit wants the picture moving at that instant. One of these is mended.

6. **A box that reboots before its first save is acknowledged can be refused.** In
   `simulate-blockbuster-5` and `simulate-turmoil-1183` its node failed at that moment, which is the limit
   that docs/box.md stated ([closed since](witnessing-an-admission.md)). In `simulate-blockbuster-1188` (viewer 706, 54.4 s) its node was healthy, and
   its home came back from a cut 7 ms after the reboot. The manual does not allow that one. It is mended since. The box had
   been taken over by its old node, said goodbye to it on hearing another's refusal, and was a stranger when it came
   back. The node now remembers a rebooted box for 10 s after such a goodbye. Our first guess, that the box had
   never asked that node, was wrong.
7. **Finding 5 is rarer, and not gone.** `full-house` now passes its 30 default variants, but 3 of 260 fresh
   ones (1030, 1067, 1075) stall a bystander for 95 to 274 ms, just after the storm of reboots, with no fault near.
8. **A storm and a failure on a full cluster make bystanders late**: 19 of 290 variants of `turmoil`, and
   `simulate-heavy-loss-24`. In 16 of those 20, two servers or access nodes were down or just back at every
   finding. The longest stall was 1.1 s, three records have gaps, and two openings took just over 5 s.

After the mend in 6, the whole of `make audit` was played again, at `7841d1b`: 277 of 282 records kept, with the same five broken.

What this does not show:

- **Damaged blocks.** The plan was to overwrite bytes in flight with nftables, but the kernel refuses to rewrite
  a payload in a user namespace. Only unit and fuzz tests cover that promise. Damaged *disks* are in `live`.
- **Deep starvation.** A starved node here has about 150 boxes, and runs for 3 ms in every 93. That makes it
  busy, but cost only one stall and one gap frame. A trial at 73d114c with everything on two cores had
  106 stalls and 878 gap frames, and kept the promises too. The audit excuses a starved node's viewers until
  5 s after it ends, which is its reading of "a few seconds more".
- **Which server failed.** In `starved`, `copies` and `upgrade` any server's failure excuses 5 s, and no budget is checked.

Two real-time attempts are not in the table. A trial of `copies-1` at 73d114c, on two saturated cores, had
stalls and busy refusals at 70 s; a sleeper beside it woke 0.26 s late, so it is "unproven". And the first
attempt at the default real-time parts printed no verdicts: the shell that had started it exited while
`kvod up` was stopped for a fault, which earned that a SIGHUP and ended `live-1`. No other part had left
a failure behind. All twelve were played once more, and those are the records above.

## The repeat, at 692bfce

No wrong frame, lost save, refused reboot or broken budget in 2,987 records. Every default part was kept.
Three of 2,640 fresh variants were late, by a stall of 0.19 s at most. At e26428e, 21 of 2,340 broke a promise;
the nine scenarios of that time now break one in 3 of 2,160.

Four parts were added for what the manual had come to promise. Each but `door` was also played on a build
with the last release's node logic, to see whether it could fail.

| New promise | Part | Now | The older build |
|---|---|---|---|
| A box that reboots before its first save is let in, even if its node fails | `false-start` | Kept in 271 records | Refuses one in 2 of 5 |
| A resume alone opens no door: not for a stranger who asks twice or while nodes are down, nor for a viewer who had closed | `door` | Kept: five refusals, and the rebooted box let in | Not played |
| Saves survive a crowd played twice on one store | `encore` | Kept | 54 findings, the printed ones all resumes at the first night's place |
| With two access nodes down, boxes find those with room | `two-down` | Kept in 271 records | Kept too, in 4 of 4 |

`make audit` was played once as it stood at 692bfce, and exited 0 with 282 records. The new parts, `upgrade-1` and
the fresh variants followed on the same program.

| Part | Records | Faults | Frames | Commands | Resumes | Late | Refused | Wrong |
|---|---|---|---|---|---|---|---|---|
| simulate, variants 0 to 29 | 330 | 1,680 | 80,428,676 | 146,634 | 66,383 | 0 | 0 | 0 |
| simulate, variants 70000 to 70239 | 2,640 | 13,440 | 644,392,789 | 1,154,571 | 529,898 | 3 | 0 | 0 |
| run | 11 | 56 | 2,102,644 | 4,842 | 2,183 | 0 | 0 | 0 |
| `live-1` | 1 | 22 | 47,319 | 787 | 222 | 0 | 0 | 0 |
| `starved-1` | 1 | 9 | 1,301,526 | 1,770 | 506 | 0 | 0 | 0 |
| `copies-1` | 1 | 8 | 1,317,511 | 1,837 | 519 | 0 | 0 | 0 |
| `upgrade-1`, from that older build | 1 | 6 | 1,316,770 | 1,837 | 516 | 0 | 0 | 0 |
| `encore-1` | 1 | 0 | 130,541 | 127 | 142 | 0 | 0 | 0 |
| `door-1`, counting its crowd alone | 1 | 3 | 34,107 | 0 | 0 | 0 | 0 | 0 |

The nine older scenarios' default variants play 0.7% less film than at e26428e, so the gain does not come from carrying
many fewer viewers. The late records were read, but not traced into the nodes:

| | Record | Finding | Nodes down near it | `kvod check` |
|---|---|---|---|---|
| 9 | `simulate-heavy-loss-70082` | Three viewers on good lines have five stalls of 31 to 59 ms, from 45.1 s | None. Two of the three access nodes had been, the last until 3.9 s before | Fails |
| 9 | `simulate-heavy-loss-70143` | One has a stall of 154 ms at 45.3 s | None. The same two had been, the last until 3.6 s before | Fails |
| 10 | `simulate-forgetful-store-70211` | Viewer 51 has no moving picture at 24.046 s, 5 s after its node was killed | None. That one had been, until 4.3 s before | Passes |

9. **Good lines beside very bad ones can stall** after a storm of reboots that meets the loss of two access nodes.
   Both came about 7 s after the failures, when the excuse had run out.
10. **A stall of 189 ms lay across the fifth second after a failure.** The viewer had moved within 0.5 s and gone on
    watching. It then rebooted and sought three times, and the first seek's film ran out while the third waited. The audit wants
    the picture moving at that instant, as in `simulate-turmoil-6` before, and its rule was left alone.

What this does not show:

- **That `two-down` guards the new search for room.** It does fill one survivor, but the older boxes leave that node in time too.
  Nor does it test the lending of streams when no node has room, which only `turmoil` may reach.
- **A repeated session number.** Boxes and crowds now draw theirs afresh, so nothing outside can make one repeat. `encore` shows
  the whole cure, and only `box_test.cpp` the numbering on.
- **The allowance for opening sessions**, or any box that misbehaves. `door` uses honest boxes, whose resume is the same as a rebooted one's.
  Its rebooted box may have had a save in, and its crowd is not held to deadlines.
- **That the default variants are a fair sample.** The product was mended against them. The fresh ones are the measure.
- The first repeat's three omissions stand.

Two of the new parts were changed after their first trial, because the older build passed them. `encore` at first had reboots
on both nights, so the sessions' numbers never met. `two-down` had so few titles that its viewers could share streams; with more,
the older build still passes. Those trials were all kept on 692bfce, and are not in the table. Nothing that failed was played again.
