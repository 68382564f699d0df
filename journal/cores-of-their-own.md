# Each timed test has cores of its own

## The problem

Three of five submissions failed `make test`, each on another test. A model read the failures, and found four causes.

| Failure | Cause | Cure |
|---|---|---|
| A report from ThreadSanitizer in a store test | Whichever thread logs first builds spdlog's default logger, behind a guard inside Debian's uninstrumented library. Another thread's first line then looks like a race | One `main` for all test programs builds the logger first, and so does kvod's. The suppression, which named the wrong frame, is gone |
| dash.js never ended a film | [It ends films by its own timer](bug-dash-js-ends-a-film-by-itself.md) | The test accepts that event too |
| A full disk | A share of tests kept up to eight dead clusters of 400 MB | A passed test's folder is emptied at once, and `scripts/check-disk` stops a run that would not fit |
| Starvation | A claim of cores was only a count, so any test's ingest could take all 32 | Below |

We did not reproduce the first on kvod. The reader did, in a program of two threads.

## Options for the cores

| Option | Verdict |
|---|---|
| ctest's `PROCESSOR_AFFINITY` | Not tried. As far as we know it does nothing where ctest is built on the system's libuv, as Debian's is |
| **`RESOURCE_GROUPS`, and `taskset` in the launcher** | Built. ctest deals out numbered cores, so no two timed tests share one |
| One phase, with untimed tests pinned beside timed ones | Not built. It would pack the cores better, but they would share the disk with etcd's syncs |

Claims are what they were: two cores, four for a live feed, and eight for a crowd or a sanitized cluster. A machine with fewer lends each core several times to one test.
Starts no longer queue 0.2 s apart, and the suites `http`, `io` and `replication` run as one process each, in 2, 6 and 10 s.

The first phase used to start about 100 jobs on 32 cores. Its steps now run in turn, each on all the cores.

## What it costs

A test can no longer burst onto idle cores. These were **run** once each, whole, on two cores. The times before are from `tests/times.txt`, on a shared machine, and leave out a share's start.

| File | Before, s | On two cores, s | Of one core |
|---|---|---|---|
| `protection` | 266 | 363 | 64% |
| `dash` | 171 | 231 | 70% |
| `renditions` | 135 | 201 | 77% |
| `demo` | 146 | 136 | 98% |
| `bad_night` | 201 | 197 | 96% |
| `flash` | 267 | 241 | 80% |
| `lapses` | 167 | 166 | 51% |
| `watch` | 168 | 127 | 76% |
| `gaps` | 86 | 67 | 73% |

So files with a browser are a third to a half slower, and the rest are not. None uses more than half of its claim on average.
No claim has been shrunk, since that needs ten passes on the smaller one with the other cores busy. The launcher now prints each test's processor time, which the JUnit file keeps, for choosing which to try.

## Failures on the way

- **Our own.** We first removed a passed test's folder. pytest then gave its name to the next test, which named its film after the folder, and ingest refused it. The folder is now emptied and kept.
- **A test of a removed voter** timed out. It leaves a recorder dead, and a title with a gap [now waits for that recorder](a-gap-is-mended.md).
- **Pinned simulations.** A few more bytes in a message move simulated times by 20 µs, and that turned ten cases whose scenarios had a real bug on a few seeds in a hundred. Counting failures in place of pinning seeds was proposed, and refused: it would let a seed that passes today fail.

## The first whole run

It was in a fresh clone of b82c9483, on 32 cores. The builds took 7 minutes on a partly warm cache, and the 4,209 untimed tests passed in 7.6. Lint passed. The tree held 11.7 GB late in the timed tests, which is too near the 12 that are checked for.

**The run failed.** For about five minutes the host took most of the processor time, 86% when we looked. 15 of the 584 timed tests failed, all of which were running then. Clusters did not start, and the store did not answer.
One more timed out: Debian's `ffmpeg` hung in libx265 while it made a test's film. We did not trace that. It may be a race in x265's thread pool, which pinning could make likelier, and ingest uses the same library.
All 16 were run once more when the host was quiet, unchanged, and passed.

Cores of its own do not protect a test from the host. Waiting for a quiet host before the timed tests was not built, and would not have helped here.
Without the hang the timed tests would have taken about 25 minutes, so **the aim of 20 for the whole run is missed by far**. The machine was about two thirds idle meanwhile, so smaller claims are the next step.
Of the untimed tests, the simulations under AddressSanitizer take most: 4,700 core-seconds.

## Later failures

| Failure | Cause | Cure |
|---|---|---|
| `test_plan_and_run_agree_when_the_buffer_is_full`: 141 newcomers were told "busy" in the first seconds of a cluster that was 14% full | By reading, a server's first few samples of its strain were the whole median, so a hiccup at its start passed for its capacity. It was not reproduced | [The governor](one-governor.md) starts the median from idle seconds, and a newcomer waits out a want of time |
| The hang in libx265 | Not traced. It was in a master with a bounded rate, made two frames at a time | The tests make their masters one frame at a time. Ingest is as it was |
| A new label of the metrics, and two files with one private name in a unity build | Their authors ran only their own parts' tests, and no sanitizer | Both were mended after the first whole run |
