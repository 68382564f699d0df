# A small title on a slow line lost film long after skips

**Found by:** A tester (a model), with `kvod watch` behind shaped lines. 4.0.0 has it too.

**How it showed.** Twelve boxes played titles of 161 and 263 kbit/s, on lossless lines of 1.65 times that, which they had declared. After twelve skips, 7 of them went on losing frames for 16 to 30 s. In the simulator it also began with no key pressed.

**Cause.** A box took a silence of 60 ms within a block for a loss, or one of 130 ms before it, and asked again each round trip. A node sends trains of three packets, and such a line takes up to 140 ms for one. So the box asked for film that was on its way, and the copies took the line from the film behind them.

**Cure, in part.** On a declared line, a silence shorter than the line takes for two such trains is no sign of loss, and no ask is repeated within that time. A hole in a block whose end has come is first asked for as soon as before. The time is 270 ms at 265 kbit/s, 18 ms at 4 Mbit/s, and zero with no declared line.

On real processes, in one run, no box lost a frame, and 10 of 12 stalled, 1 to 4 times each. Simulated, on seeds 1 to 3 of `small-title-on-a-slow-line.toml`, these frames were in gaps:

| Title, kbit/s | Lossless, before | After | With 2% loss, before | After |
|---|---|---|---|---|
| 100 | 7,228 to 8,377 | 63 to 275 | 7,646 to 8,497 | 1,643 to 3,950 |
| 130 | 7,593 to 8,289 | 0 | 7,118 to 7,748 | 281 to 622 |
| 160 | 5,393 to 6,107 | 0 | 5,036 to 6,201 | 0 to 779 |
| 260 | 3,051 to 3,517 | 0 | 3,374 to 3,674 | 0 |
| 600 and 1,500 | 0 | 0 | 0 | 0 |

**Cost.** A lost end of a block, or a lost ask, is repaired later by up to that time. Simulated at 600 and 1,500 kbit/s with 2% loss, six runs had 11 stalls, against 10.

**What failed.** These were simulated.

| Try | Result at 160 kbit/s |
|---|---|
| The first guess: repeat no ask until a whole queue could have drained | 3,127 frames in gaps. The first ask is already too soon |
| Waits of five packets for parts of blocks only | 5,222 frames |
| A wait of one train | 5,865 frames |

**What is left.** The gaps in the table, and stalls at skips. On seed 2 at 260 kbit/s, boxes still had short stalls 30 s after the last skip. A node fills 99% of a line with film, which on so slow a line leaves too little for beacons and statuses. That seems to be part of it: with 24 kbit/s kept back in `Line::private_rate`, that seed had 8 stalls and not 105, and titles of 130 and 160 kbit/s had no gap under loss. It was not kept, because lossless titles of 1,500 kbit/s then stalled, and those of 100 lost more.

**Tests.** `test_a_small_title_on_a_slow_line_has_no_gap_after_skips`. `test_a_small_title_on_a_slow_line_does_not_stall_at_skips` is expected to fail.
