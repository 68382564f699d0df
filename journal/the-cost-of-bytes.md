# The cost of bytes: why a node is dearer than its model

**Problem.** At 6 Mbit/s an access node took 577 µs for each viewer-second, and big-node's target allows 280. A bare model of [lanes](lanes.md) read, paced and sent in 225 to 240 on the same kernel.
All figures are **run**, in µs for each viewer-second, with 2,500 viewers of one-neighborhood on 8 cores of a busy virtual machine.

## Where the difference lies

| | Model | Node | Why |
|---|---|---|---|
| Streams sent; read, for each viewer | 0.82; 0.77 | 0.99; 0.87 | The model's audience shares more. At the node's counts it would take about 275 |
| Trains of 43 that are lent, 12.6 a second | 8.5 each, in a tight loop | 12.7 each: 160 | The same three calls, but each meets a cold socket, cold page records and cold code |
| Trains that are copied: blocks' ends, repairs and groups | No groups | 60 | A train of 3 packets costs 5.5 in the tight loop, and 120 bytes cost 4.8 |
| Leases, pacing and counting | Next to none | 72 | Flat, and all cache misses. About 8 is the emulated link |
| Copying film in | 5.9 a train | 73 | One copy from cold memory to cold memory, at 10 GB/s. `memcpy` does 14 |
| Peeks, polls and gathering | No peeks | 59 | |
| Sleeping, on three threads | On one | 26 | 12 µs a sleep |
| The head | None | 119 | |

Of the lanes' 244 in the kernel, 71 is loopback's delivery to the boxes' sockets, which a network card would replace with its own work. Another 16 is a filter that this machine runs on every packet.
Pages were not the cause: they were huge already.

## What each change gained

Nearly the same program took 586 in one run and 462 in the next, as the machine's other work changed. So a throwaway build read switches from a shared page, and one run took turns among them, eight times each.
The servers' cost, which no switch touched, scales each row.

| Change | Head | Lanes | Reading | Verdict |
|---|---|---|---|---|
| None | 105 | 264 | 111 | |
| Lanes nap for 2 ms | | 244 | | **Taken**, but not during a start |
| Lanes nap for 4 ms | | 237 | | A start's trains are 7 ms apart, and would be a tenth slower |
| Readers nap for 4 ms | | | 94 | **Taken**, where sockets are granted their buffers |
| The head naps for 2 ms | 93 | | | **Taken** |
| 15 trains to one `vmsplice` or `sendmmsg`, and counted together | | 252 | | Only the counting was taken. Trains would leave after they had been timed, and after messages that followed them |
| Trains of 44 | | 258 | 110 | Generated blocks have 261 packets, and so would lose their seventh train. Real films would gain a sixth as much, and the queue's margin would be gone |
| All of them, with lanes at 4 ms | 98 | 219 | 98 | |

[Fewer trains](fewer-trains.md) to groups gained the most where film is shared. Four changes were too small to time by themselves: one post for each turn of a reader, counting a train's packets a word at a time,
counting a lane's sends once in each turn, and trains of 45 on the core. The profile gives each 5 µs at most.

Whole runs show less than the table does. With the naps, and with boxes' messages moved to the lanes, the node took 487 and 544, around a run of 542 without them. The servers took 345, 379 and 366.
A fourth run, in which every process was a third dearer, took 702 and had 248 stalls. We did not trace those.

## What the naps cost

Two programs ran at once on the same cores, each with 600 viewers and 801 controls.

| Controls, ms | Median | p99 | Beside naps of 1 ms |
|---|---|---|---|
| All the longer naps | 103 | 177 | 92; 153 |
| **The same, but a lane is punctual for 0.2 s after a start** | 98 | 168 | 92; 157 |

## What failed

**Aligning the pool's blocks to cache lines.** In a loop, the kernel's way of copying takes 3.7 µs for a train between blocks that are aligned alike, and 3.9 to 4.6 otherwise. So e7687210 asked the best fit for aligned blocks.
Every test passed. But an aligned block needs more room than the hole that one of its size has left. In big-node the pool spilled 11 GB onto the heap, its readers took 3.3 cores for 0.8, and viewers stalled.
A test now has that case. Rounding the sizes so that every hole is aligned might gain 4 µs.

## Not built

| Idea | Our guess | Why not |
|---|---|---|
| Read a block's later trains into place with no peek | 9 µs | A full server interleaves its blocks, and each wrong guess costs a second copy, just when there is no time |
| One socket for a host of simulated boxes | 30 µs | The gain would be loopback's, and no operator's |
| Read flash by io_uring | 70 of the 160 µs that reading takes there: two sleeps a block, and a call to the drive for each | Containers often forbid it, so it would need a second way to read |
| Keep flash's files open | 20 µs there | A removed file or drive would go on answering |
| Index a node's streams at a server by block | 3 µs at a server | One server sent 3,850 streams with its head at 0.55 of a core |

## What is left

With all of this, big-node took 4.3 cores for its target of 2.8: 434 µs, of which 298 on lanes, 86 for reading and 45 on the head. That was one run on 16 cores, with a tenth of the boxes checking every byte.
An earlier one on 24 cores, without the long trains and with every byte checked, took 4.8, and broke `isolation` 12 times in a second in which the boxes' hosts were late too.

The kernel's part is 300 to 360 µs here, which is more than big-node's whole target. A line's queue sets the count of trains, and each costs about 5 µs before its first byte.
On a network card, `MSG_ZEROCOPY` or io_uring would send many trains in one call with no copy. Loopback copies for both, so only real cards can judge them.
