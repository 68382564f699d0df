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
