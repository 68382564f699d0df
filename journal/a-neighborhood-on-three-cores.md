# A neighborhood on three cores

**Problem.** One thread read, reassembled and decided. On one-neighborhood it saturated at about 1,200 server streams, of the 3,400 needed
(on a loaded machine). It then never recovered: boxes' repeated requests overflowed the socket that link messages shared, and the node heard no server for 24 s.
Link messages now have a socket of their own.

## The race

`path_race` (f7857e1), on a quiet 32-core machine: 6 Mbit/s streams a core, over two or three runs.

| Way | Sent | Stored |
|---|---|---|
| A call for each packet | 369 to 398 | 946 to 1,012 |
| `sendmmsg` alone | 475 to 499 | 1,133 to 1,158 |
| `UDP_SEGMENT`, 11 a train | 2,557 to 2,934 | 4,625 to 5,138 |
| 22 | 5,540 to 5,993 | 6,924 to 7,342 |
| **45, with `sendmmsg`** | 6,331 to 7,846 | 7,808 to 8,839 |
| 45, with `sendmsg` | 6,260 to 7,063 | 8,130 to 8,496 |
| 45, with io_uring | 8,109 to 8,978 | 8,610 to 9,408 |
| `MSG_ZEROCOPY` (loopback copies anyway) | 4,455 to 5,382 | 5,775 to 6,474 |
| Small pages (the others have huge ones) | 6,112 to 8,291 | 7,532 to 9,101 |
| No `UDP_GRO` | 1,987 to 2,150 | 1,912 to 2,005 |
| **Read in place, after a peek** | 7,283 to 7,539 | 9,138 to 9,253 |

io_uring led in each run, by 9 to 28%, but rows whose senders are the same differ by as much, so we kept `sendmmsg` and have one library fewer. It is the first thing to try next.
Huge pages showed no gain here, and the one full-length run with them collapsed.

## In the node

| Step, at 4,375 viewers | Access cores | Server cores |
|---|---|---|
| Workers read, then copy into blocks (measured just after the arrivals, 3,944 streams in) | 3.73 | 4.39 |
| Read in place; seal in the block's own memory; four workers each way (3,353 streams in) | 2.77 | 3.14 |

The loads differ, so for each stream in, that is 13% and 16%. Reading in place removed 11% of the node's profile, more than the race had suggested.

## Wrong guesses, while it still collapsed

- We blamed the machine's load for the first collapse. The scheduler's counters showed one thread that never slept.
- One receive worker had all the work: generated titles have odd ids, and there were 32 lanes. There are now 31.
- Runs on fresh memory overflowed their sockets while the buffer filled, with up to a fifth of the time in clearing pages. 63f4082 takes that memory first, and from one heap, which brought
  the peak from 18,389 MiB to 17,146. Its three full-size runs shared a contended host with two other scenarios, and all collapsed, so they do not tell whether it helps.
  One run alone, on fresh memory, then filled its buffer with no stall, but stalled after 95 s; that host was contended too.
- Overload seems to feed itself: in one collapsed run, mending from parity took 12% of the node, on its thread of logic. It did, but [not by mending](a-node-that-runs-late.md).
- The host was not the cause. On a quiet machine 5cdb739 collapsed at 49 s, with 4,300 viewers, eight seconds after its buffer had filled. We guessed that listing spare blocks over
  every title was to blame, and listed a tenth as often. It collapsed at the same point, with the thread of logic about 80% busy and no function over 5% of it, so that change was dropped.
- One run before 63f4082, with a buffer of about 1.1 GiB on a starved machine, peaked at 1,970 MiB against a bound of about 1,490. It was not repeated.
- Two runs alone did better than that, and also broke `isolation`: one before 63f4082 stalled only during the arrivals, and one after it had 4,342 stalls in its last five seconds.

## Memory of its own for blocks

The thread of logic had a flat profile because it was all cache misses, and we guessed that its small objects lay strewn among 16 GiB of film in one heap. `malloc` also sorted
its free lists for each block, and a full buffer outgrew the heap that had been touched. Blocks now come from a pool of huge pages.

2,500 viewers on 14 cores, with other work on the rest of the machine, one run each. The same settings differed by up to a tenth from one five seconds to the next.

| Step | Access cores | Logic | Receiving | Sending |
|---|---|---|---|---|
| One heap | 2.30 | 0.50 | 0.62 | 1.03 |
| Huge pages for every process's heap | collapsed | | | |
| The pool (beside a new index for the buffer) | 1.90 | 0.42 | 0.49 | 0.87 |
| Two workers each way, naps of 2 ms | 1.69 | 0.38 | 0.45 | 0.82 |
| jemalloc for the rest | 1.48 | 0.33 | 0.38 | 0.73 |

Sending should not have gained from jemalloc, so some of that last step is the machine. Huge pages that are not touched beforehand are worse than none: in the run that collapsed, the servers
took 5 cores, against 2.3. We kept three send workers, for bursts, and naps of 1 ms, since a stock socket holds one block.

Three quarters of what is left is in the kernel, and half of that is copying and clearing pages. `vmsplice` and `splice` avoid the sender's copy even over loopback. In a bare loop on huge pages they took
65 to 77 µs a block against 114 to 118, and the reader 61 to 64 against 50 to 61. We did not take them: the kernel never says when it has done with the pages, so a block could be
reused while it is still queued, and we could not try Debian 12's own kernel. It is the next thing to try.

The slowest controls, 200 to 235 ms, came at any load. Nearly all were seeks into the second half of a block, which need two blocks. Our reading is that they found the line just
used by the old stream, and so waited out two of its windows.
