# One governor for servers and access nodes

## The problem

A storm's controls waited for seconds on a node whose timers were seldom late, servers stayed down after a slow spell, and a hiccup of idle servers turned 141 newcomers away.
Two classes set limits, each role wired them in its own way, and nothing said what a control was waiting for.

So the first step was a figure, `kvod_control_wait_seconds_total`. In largest-node, 17,400 of 18,600 seconds of waiting were charged to booked time (run).
That estimate counted waits for a core up to three times. A storm raised those, the estimate fell to the present work, and each cut lowered it again.

## The design

Meters measure, and `capacity::Governor` has six states and gives the limit. Both roles hand it the same signs.

| Rule | Why |
|---|---|
| The capacity that holds controls comes only from time that threads ran, and does not fall while controls wait for it | Waits swell in any storm, and waiting controls cost time but count as no work |
| The door still counts waits | See the first failure below |
| A late node allows starts of a hundredth of a stream for each viewer, and so does one whose time is all booked | One start at a time is no floor for 17,000 viewers |
| After 5 s, a control that lacks only the time kept for a failure goes on within that floor | A small pair is overbooked before it has viewers enough to measure, and its controls waited for ever |
| A server that falls behind stops at its load, sheds if pictures are missed, and takes streams back towards what it last sent on time | After a spell the first two servers took 75 streams each, where they could send 51, beside one with none |
| A limit that rises revokes nothing | Each step up revoked the streams that a failure had lent headroom |
| The median of the strain starts from three idle seconds, and a want of time is never "full" | A hiccup at a start was the whole median. A newcomer now waits for up to 3 s |
| A box's first two flights to a node in a minute are free. At a node that lacks time, the rest share a budget, unless a peer is lost | A failure brings each box once |

`CpuMeter`, `Allowance`, the handing of load to peers and the growth of a late server's limit are gone. Seven meters became six, and the constants in their files, the governor's and both wirings went from 58 to 53.
That is far short of the aim of two numbers and one limit: starts have a limit of their own, and the roles differ in two rules.

## Run

On 32 quiet cores, with seed 7101 and `--verify 0.1`, once each. This machine's door shut at 13,600 viewers, where others have held 17,000.

| largest-node | Viewers | Controls, p50 and p99 | Waited for booked time; for lateness | Stalls | `isolation` |
|---|---|---|---|---|---|
| Before | 13,623 | 2.6 and 11.3 s | 17,400 s; 1,140 s | 117 | 3 |
| After | 13,516 | 0.22 and 1.7 s | 531 s; 1,010 s | 454 | 21 |

Neither had a gap. **The shortage is real:** the head ran for 83% of the storm's time in both, so some waits became stalls. Lateness of 15 ms comes too late to spare a box that has just jumped.
Those runs had the door of the first failure below, which is no different for a lone node. These had the door that was kept:

| pair-of-twelve | Viewers | Controls, p50 and p99 | Waited for booked time | Stalls | Promises |
|---|---|---|---|---|---|
| Before | 10,169 | 0.20 and 5.4 s | 11,600 s | 1,312 | `isolation` broken twice |
| After | 10,319 | 0.17 and 2.7 s | 3,970 s | 1,454 | All kept |

## Simulated

The steps were switches in one build, which was still changing, so rows compare only roughly. Three servers of 50 streams, all but full, lose five sixths of their speed for 5 s:

| | Frames in gaps | Seeds with a gap 15 s later |
|---|---|---|
| Before | 24,900 | 1 of 8 |
| Servers shed a tenth a second whenever they are behind | 20,900 | 6 of 8 |
| They stop at their load, shed only for missed pictures, and take back by the clock | 18,800 | 5 of 16 |
| That, also once their links have fallen and they have no crowd | 14,000 | 5 of 16 |
| That, and a rising limit revokes nothing, and nodes ask them as before | 14,100 | 2 of 16 |
| That, with no handing over and no growth while late | 13,600 | 1 of 20 |
| That, and no taking back in turns of half a second. **Kept** | 15,000 | 1 of 20 |

The last row is for servers that stay at two thirds of their speed: 101 viewers then play, for 91 without it and 97 before. Servers of 150 streams are no better than they were.
The floor took a small pair's controls from 25 s at the median to 4.8 s, with 84 viewers. Before the new median it admitted 103, and they waited 18 s.

## What failed

| Tried | What came of it |
|---|---|
| The door judges a failure by running time alone, since a dead peer frees its cores | Run: pair-of-twelve admitted 11,900, and the survivor lost 62,744 frames and broke `resume` 775 times |
| No estimate for starts, and a limit that grows slowly after lateness | A tenth fewer were admitted, and controls waited longer |
| The estimate stands still while any request waits | Newcomers wait too, so a sixth fewer were admitted |
| Nodes do not ask a server that has neither time nor room | 6 seeds of 16 with late gaps, for 2 |
| Only servers shed for their own lateness, and nodes do not | Eight times the late gaps where servers stay slow |
| Each shedding lowers the load that is taken back | Better where servers stay slow, but 420 of 450 viewers played after a mere spell |

## Still open

- `SmallFiniteCpus.ExpectedToFail*` fails on about one seed in twenty, mostly for a viewer or two.
- `FiniteCpus.NearlyFullServersGet*` passes on its seed by chance, as before: about two seeds in three fail. A change to when a server counts as spent turned it, and a second turned it back.
- Flights were never seen to harm others at a size that can be simulated, so the budget is shown to bind, and not to cure the run of 190,000.
