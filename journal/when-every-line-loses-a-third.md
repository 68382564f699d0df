# When every line loses a third

**Problem.** With `--set network.plant.loss=0.3`, one-stream lost its sharing (3,021 plant streams), the access nodes got 28,700 requests a second,
and `silence` broke three times. Simulated, the same loss broke nothing, so we had put it down to a busy host.

## What it was

Real time adds only one thing to the simulation, which is that work takes time. Mending a block that has lost 30% took a box 2 ms, against 0.02 ms at 1%.
For 4,000 boxes that is 16 cores. The boxes fell behind, asked for film that lay unread in their sockets, stalled, and were each given a private stream.
`silence` broke because a box with no CPU cannot name a gap: in the history that we read, its host was 750 ms late, and the box keeps 200 ms in hand.
That limit remains. A box that is not run for longer than that, at the end of its longest stall, is late with its gap.

The time was not in the payloads. To read each payload only once, `mend` multiplied the inverse into the whole matrix first, a byte at a time: 130,000 calls
for each group with 38 holes, and about as many to invert.

| Way to mend | 1% lost | 10% | 30% |
|---|---|---|---|
| Invert, multiply the matrices, one pass over the payloads | 21 to 23 µs | 269 to 301 | 1,834 to 2,064 |
| Subtract the known packets, then apply the Cauchy matrix's inverse in closed form. The subtraction by `std::transform` | 18 to 22 | 121 to 151 | 379 to 484 |
| The same, subtracting by extra columns of the matrix | 19 | 140 | 490 |
| **The same, subtracting by ISA-L** (815ce9b) | 11 | 84 | 322 |

These are from a throwaway loop on a busy machine, whose speed varied by a fifth between rows. The parity's bytes are the same in all.

## More parity, sooner

The level stopped at half a block, which leaves about a quarter of the boxes asking about each one. The next limit is the box's line, which carries 600 KB at once:
a block and 60% more. Beyond that the block goes in two slices, and boxes ask for the second while it waits. So the cap is now 60% (967fcb1).

The level also rose by at most four packets a second, and a test with 100 riders still had 8 asks a block between 20 and 40 s. Jumping to the depth of the holes
would let one shared burst of loss raise it for many minutes, as it falls by one in 30 s. So the rise doubles while the asks go on, up to that depth.

| Simulated, 250 boxes on one node | Plant streams | Requests a second |
|---|---|---|
| Before | 2.69 | 209 |
| The cap at 60% | 1.70 | 24 |
| And the doubling rise | 1.69 | 20 |

At 1% loss the doubling changed nothing. In bursts of 8 it cost 0.025 streams, and took requests from 2.9 to 2.4.

| Run, 4,000 boxes, all on 14 cores | Plant streams | Requests a second | Gap frames | `silence` |
|---|---|---|---|---|
| The cap, and mending in 490 µs | 9,074 | 27,900 | 943,255 | 632 |
| The same with a quarter of the boxes and nodes | 11.8 | 165 | 0 | 0 |
| The doubling rise, 322 µs, and the [faster cipher](sealing-a-block.md) | 54 | 590 | 0 | 0 |

The first row was a surprise, and the second explained it: arrivals took 3.9 cores for each 1,000 boxes, so 4,000 did not fit. Loss well above 30% is still met by
private repair, which each box's allowance bounds.

## A crowd that asks too soon

On the same 14 cores one-stream as written missed its 17 plant streams, with 17.9 to 19.1. A few times in each run some 60 boxes of one node asked at once, and the level stayed up.

| Guess | Change | Plant streams |
|---|---|---|
| A box host runs its timers while the end of a block lies unread | No timer runs ahead of the sockets. It is sound, so it stayed | 17.9 to 18.7 |
| Box hosts preempt the sender | `SCHED_BATCH` for them, and then `nice` | 19.2 and 17.8 |

Logging each ask showed blocks that had stopped after four of their six trains, or before their parity. We did not find what holds a thread up for over 60 ms in mid-burst,
and suspect the hypervisor. Real senders pause too, and a box with 2 s of lead need not hurry. So when the end of a burst is missing, by more than chance usually loses,
a box that is not pressed waits 250 ms and not 60. The log also showed a rise being doubled ten seconds after the last, which was our own new mistake.
With both mended, three runs on 12 cores took 16.85 to 16.86 plant streams, and 1.2 to 1.5 requests a second.

## It still needs its cores

On the final code (6ce232f) the 30% run collapsed again on 12 cores, while other work filled the rest of the machine: box hosts ran up to 500 ms late, and `silence` broke 173 times.
The same program on 22 cores kept every promise. So we have lowered the CPU that the boxes need, and not made a starved crowd of them recover. A real box has its own processor.
