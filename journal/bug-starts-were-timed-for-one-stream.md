# Tapping skip on a slow line lost film, and large titles stalled after a jump

Found by a model that tested 4.0.0 on real processes. The figures are simulated.

## Large titles

A title of three streams on the usual line had 36 stalls in 60 jumps. Whether a start is slow went by streams, so the box began on a forecast. The bounds now grow with the title's rate, and there are none.
The median jump there takes 0.98 s, and took 0.31 s. Test: `large-title-stalled-after-a-jump.toml`.

## Tapping skip

With ten skips 0.6 s apart, on lines of 1.7 streams, 12 boxes had 14 stalls and lost 704 frames. A box held its next command back for 0.7 s at most, and a start took longer, so each grant ended the start before it.

| Try | Tapping | Longest skip in `SlowLine.HasItsNewFilmRepairedAfterASkipJustPastItsLead`, which allows 1.2 s |
|---|---|---|
| After any slow start, wait up to 4 s for 1.5 s of film | No stall, on real processes either | 2.1 s |
| Wait so only once a start has been given up | 2 stalls of 0.9 s | 1.5 s |

The first cures it, but delays a skip that closely follows another, which that test counts as a slow repair. Neither was kept.

The cure asks for only as much film as the line needs. A box reckons a start from the time that its largest recent block took on its line, and holds a command back until the picture has that much, for up to 4 s.
All 32 seeds of `test_tapping_skip_on_a_slow_line_loses_no_film` failed, and none does now. The test of 1.2 s passes unchanged. The cost is that wait, on lines of under about five times the title's rate.

At first only lines whose start took over 0.7 s had the longer wait. The tester's script then still stalled real boxes on lines of 2.1, which also need time to gain on the picture. The bound is now half of that, and the script passes.
