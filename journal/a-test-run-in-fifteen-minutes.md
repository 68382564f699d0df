# A test run in fifteen minutes

`make test` had grown to 1,387 s on 32 cores. Its parts were then timed on a machine that others kept at a load of 40 to 120, so
every figure here is high, and the total is worked out and not run.

## Where the time went

We guessed that compiling was too dear, and meant to precompile more. CPU time said otherwise:

| Work | CPU seconds |
|---|---|
| The program, with GCC | 2,305 |
| Its tests and benchmarks | 1,088 |
| The address build | 2,145 |
| The thread build | 1,061 |
| Lint | about 1,200 |
| Tests with no deadline | 2,320 |

That is 316 s of 32 cores. The rest was cores standing idle:

- Four steps ran in turn, and each began with a precompiled header or ended on a file of up to 70 s.
- One pytest file took 373 s, and three shards of the swarm took up to 211 s under the address sanitizer.
- Every end-to-end file claimed four cores, and used under one. The two sanitized demos ran alone, for 113 s each.

The claims were high for a reason: transcoding and plans ran beside tests that keep time, and took every core whatever they claimed.

## What changed

| Change | Gain by itself |
|---|---|
| The builds and the lint run side by side | Their idle beginnings and ends overlap. Not timed alone |
| Tests with no deadline run first, so the others can claim two cores | 16 clusters at once for 8. All that keep time, unsanitized, used 9 cores on average |
| Long films are encoded once, as ingest would encode them | 12 CPU seconds for each use of the counting film, for 52; 3.5 for a small film, for 24 |
| Long files run in shares | The longest share of the RTSP tests took 151 s, where the file took 420 |
| 32 shards of the swarm, for 8, with the same seeds | 83 s for the longest, for 211 |
| The sanitized demos share the machine with each other only | 113 s |

Browsers and `kvod run` first kept their claim of four. That made them the *last* to start: ctest gives two free cores to a test that
fits, so four never came free until the queue was empty, and the run ended on 160 s of them. Now only the sanitized clusters claim more, and they start first.

## Left alone

- **Untimed tests beside those that keep time**, at low priority, would save two minutes. But a sanitized demo at low priority on a
  crowded machine ran 1.3 s late and failed, and on two cores the untimed ones would starve into their timeouts.
- **Precompiled headers in the ordinary build.** It is the only one that notices a missing `#include`, and did so once during this work, after the lint had passed.

## Do the tests bite?

Each fix of a known fault was switched off in turn, by a variable of the environment in one build, or its test was run against 1.0.0.
Three could be undone unnoticed: stray beacons, the call that checks an asset, and a read-only disk. Following the manual's procedures to
their last step found a real fault: a box on an old billing token kept its node from draining. Switching off the check for room made its
test upload a sparse file the size of the disk, and fill it, so that test now limits the size of its files.

## The second round, from 35 minutes

By 3.0.0 a run took 2,099 s, about 25 minutes of it in timed tests, eight at once. These were run on 32 cores, once each, with some other work beside them. Both runs had failures.

| | Builds, lint and untimed tests | Timed tests | All |
|---|---|---|---|
| No barriers, an empty cache, 28 timed tests at once | 572 s | 677 s | 1,249 s |
| Shares by measured time, 20 at once, after a change to a header that nearly all files include | 539 s | 623 s | 1,162 s |

- **We guessed that a timed test takes half a core**, as an idle cluster does. It takes one: etcd a third, and ingests and players the rest. With 28 at once the machine was 93% busy,
  ingests timed out, and a crowd stalled. With 20 it is 70% busy, and no slower.
- **Starting tests 0.2 s apart** was simpler than a lock around each cluster's start. It was not timed alone.
- **CMake's precompiled headers hold the checkout's path**, so no other checkout found their objects in the cache. `scripts/precompile` writes a checksum that is the same everywhere.
  clang-tidy goes through ccache as if it were a compiler.
- **A namespace has no network**, so hls.js comes from npm's cache. Chromium there says that it is offline, and hls.js then retried nothing.
- **New shares showed a hidden order:** a browser went on playing into the next test. Each test now leaves its page.

The timed tests alone take over ten minutes, so twelve for a run after a small change is out of reach until clusters and ingests cost less.

Another failure was chance, and the test was wrong. It held one real run of 100 viewers to within 5% of `plan`, with a synch buffer that was full. Which merges fit such a buffer is chaotic.
This is how far `plan`'s server streams lay from `simulate`'s, over 18 seeds:

| Viewers | Buffer for each | Mean | Standard deviation | Worst |
|---|---|---|---|---|
| 100 | 2 s | 1.3% | 5.3% | 15.9% |
| 400 | 2 s | 1.1% | 2.1% | 4.2% |
| 400, for twice as long | 2 s | 1.2% | 2.3% | 3.7% |
| 400 | 8 s | 1.5% | 1.2% | 3.5% |
| 800 | 8 s | 1.0% | 0.6% | 2.1% |

So the test had passed by the luck of its seed. The 5% stays. The real run is now the last row, and the full buffer is compared in virtual time, over six seeds of the second.

One failure that looked like chance was a bug. A paused `kvod watch` kept changing nodes, so a drain was let through. A repeated beacon waits for the port's next call, and is dated no earlier than
the owner's last call. `kvod watch` had begun to call every 100 ms, so its box saw breaks in the beacon. No beacon now waits for a second after such a call.
