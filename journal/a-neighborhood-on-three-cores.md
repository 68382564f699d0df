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

## Wrong guesses, and what is open

- We blamed the machine's load for the first collapse. The scheduler's counters showed one thread that never slept.
- One receive worker had all the work: generated titles have odd ids, and there were 32 lanes. There are now 31.
- Runs on fresh memory overflowed their sockets while the buffer filled, with up to a fifth of the time in clearing pages. 63f4082 takes that memory first, and from one heap, which brought
  the peak from 18,389 MiB to 17,146. Its three full-size runs shared a contended host with two other scenarios, and all collapsed, so they do not tell whether it helps.
  One run alone, on fresh memory, then filled its buffer with no stall, but stalled after 95 s; that host was contended too.
- Overload seems to feed itself: in one collapsed run, mending from parity took 12% of the node, on its thread of logic. Nothing yet closes admission when a node falls behind.
- The host was not the cause. On a quiet machine 5cdb739 collapsed at 49 s, with 4,300 viewers, eight seconds after its buffer had filled. We guessed that listing spare blocks over
  every title was to blame, and listed a tenth as often. It collapsed at the same point, with the thread of logic about 80% busy and no function over 5% of it, so that change was dropped.
- One run before 63f4082, with a buffer of about 1.1 GiB on a starved machine, peaked at 1,970 MiB against a bound of about 1,490. It was not repeated.
- Two runs alone did better than that, and also broke `isolation`: one before 63f4082 stalled only during the arrivals, and one after it had 4,342 stalls in its last five seconds.
