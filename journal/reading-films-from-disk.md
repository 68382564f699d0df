# Servers read films past the page cache

**Problem.** A server must read 750 streams of 6 Mbit/s, about 570 MB/s, from different parts of its
films, on well under one core, as it also has to send them. No read may wait behind another film's.

**Measured** with `build/bench/media/shelf_bench FOLDER`: 30 assets dropped from the page cache, 750
streams paced for 9.6 s, no block read twice, every block checksummed. The machine was a shared 32-core
virtual one with ext4 on a virtual disk. Its host may cache that disk, so the times say more about the
kernel than about any drive.

| Way of reading | Cores | p99 of a read |
|---|---|---|
| `pread` through the page cache (commit c5bc50d), two runs | 1.39, 0.96 | 65 ms, 33 ms |
| The same with `POSIX_FADV_RANDOM`, one run | 0.90 | 54 ms |
| `O_DIRECT` into an aligned buffer, then one copy, two runs | 0.39, 0.37 | 2.1 ms, 1.9 ms |

**Wrong guess.** We expected plain `pread` to cost about a third of a core. When it did not, we
suspected read-ahead, which is 8 MiB on this disk. Turning it off changed almost nothing.

**Choice.** `O_DIRECT`. A server's library is far larger than its memory, and viewers close to each
other already share one stream, so its page cache would seldom hit. The scrub now also reads the disk
itself rather than a cached copy of it. Blocks are not aligned in the file, which costs the copy and
saves padding the three-packet blocks of a thin film.

Reads run on 16 threads, of which one film may occupy four. We did not try io_uring.

## Reading and sending

`bench/compare --only files` runs a whole server on ten ingested films. Its first run sent only 349 streams to 950 viewers: the node shared the rest, and the test clip
fell short of its bit rate. With more viewers and a small synch buffer it sent 767 streams on 0.99 cores, with no room to spare.

A tenth of that was the copy from the aligned buffer, and 2% was writing headers that the copy then overwrote. The block's memory need only be aligned as the block is in
the file, so now the disk writes straight into it, and the format has not changed. The next run sent 765 streams on 0.67 cores. The profile accounts for only 0.12 of that gain;
the node's own changes in between, and a quieter host, must be the rest. Waking threads was a fifth of the first profile, which is where io_uring might yet help.
