# Where a server's time goes, and the socket path again

**Problem.** one-neighborhood allows its eight servers three cores, and they took 3.07 at 3,500 of its 4,375 viewers.

All figures are from runs with 2,000 viewers and about 1,800 server streams, on a host that other work made about 30% slower than when it is quiet.

| Step | Server cores |
|---|---|
| Before | 2.21 |
| Blocks are made on the loop, and not by a pool of threads (69adef3) | 1.94 |
| Frames are made in a buffer that is reused (108c898); 1,750 streams | 1.87 |
| [The faster cipher](sealing-a-block.md), and a nap of 5 ms for 3 | 1.42 |

Waking a thread on this virtual machine cost about as much as making a block. The reused buffer was a wrong guess that we kept for its simpler interface:
it was meant to stay in the cache, but the blocks that pass between two uses push it out, and for each stream it gained nothing that we could measure.
Of what is left, 45% is the kernel's sending and 17% the cipher.

## Racing inside one run

Two runs of one program differed by more than most options did. So a throwaway build read its settings from shared memory, a script changed them every second
during one run, and the kernel's counters gave each setting's cost, over eight seconds each.

| Access node | Cores | | Servers | Cores |
|---|---|---|---|---|
| Naps of 1 ms, four send workers | 1.76 | | A nap of 3 ms | 1.87 |
| The logic naps 2 ms | 1.72 | | 5 ms | 1.81 |
| The receive workers nap 2 ms | 1.73 | | 8 ms | 1.64 |
| Two send workers | 1.66 | | 3 ms, sending from the loop | 1.77 |
| All three | 1.60 | | 5 ms, sending from the loop | 1.68 |
| All three, with naps of 3 ms | 1.61 | | 3 ms again | 1.98 |

The last row shows that the servers' column is still good only to about 5%. Fewer workers saved more than longer naps did, though both halve the wake-ups,
so we think that the cost is in cold caches. Servers keep their worker: the loop may not wait for room in a socket, and a real network card would make it drop film.

## What did not help

| Option | Result |
|---|---|
| io_uring | In the node, 97% of the time in `sendmmsg` is below `udp_sendmsg`, which io_uring calls too. In `path_race` it led five times of six, but rows with the same code differed twofold. Alternating every four blocks in one run, a block took 101 to 108 µs, against 98 to 111. Its lead was noise |
| Longer trains | They are already the 64 KiB that one IPv4 packet holds |
| Huge pages, in a bare loop | Sending a block took 110 µs for 113, and storing it 33 for 39 |
| Huge pages for whole processes (`glibc.malloc.hugetlb=1`) | The run broke `isolation`, with 19% of the servers' time in clearing fresh ones. They must be touched beforehand, as the access node's pool does |
| Prefetching a block before the kernel copies it, in four patterns | Within 2% |
| `MSG_ZEROCOPY` | Not raced again: loopback copies anyway, so nothing here can show its worth |
| Reading trains without a peek | Not built: the peek is 2% of the node, part of which is cache misses that the read would take instead |
