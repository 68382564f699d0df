# Which member of the store a client asks

## The problem

On rented machines, saves waited for seconds whenever a host took half of a member's time: [up to 26 s](where-the-time-goes.md#harder-storms) in one group, and [10 s](a-million-homes-on-pairs-and-groups.md#saves) in four.
The slow member led each time, so **we took the fault to be that a slow leader keeps the lead**, and meant to move it.

`store_bench --phases slow` now makes this on one machine. It stops the etcds of the machine with most leaders for 30 ms of every 40. Asking each member for a write showed that the two sound ones answered in 2 to 40 ms, while saves waited for seconds. That was so even once the lead had left the slow machine.

The fault was the client's. It left a member only when a try ran out of time, and its deadline is three times the last answer. So it stayed with a member that grew slow by degrees.
Each answer also needs [a second member's word](store-second-word.md), so two clients in three waited for the slow one.

## The cure

A client ranks the members by how soon they have lately answered. It turns to another, for its request or for the second word, once that promises to be twice as quick and 20 ms better. What it knows of a member halves every 10 s, so a client that is kept waiting tries the others again.
A member that fails is shunned for as long as it has been failing, from 1 s to a minute. Before, a client whose member timed out went on to the next in order, though it knew that one to be dead.

`store_bench --boxes 100000 --nodes 28 --groups 2 --ramp 24 --phase 30 --phases slow` ran on 6 cores of a busy machine, with the two clients in turn. That is 10,000 saves a second. The slow machine kept its lead throughout. Cells are the median, p99 and longest wait of a save, in ms.

| Client | While the machine is slow | In the next 15 s | In the ramp, from cold |
|---|---|---|---|
| Before | 151; 4,669; 9,184 | 109; 8,589; 13,388 | 102; 300; 789 |
| Before | 219; 2,488; 5,958 | 99; 499; 8,689 | 101; 440; 1,168 |
| With the ranking | 106; 326; 524 | 99; 189; 474 | 101; 604; 1,288 |
| With the ranking | 107; 455; 768 | 98; 182; 341 | 101; 686; 1,150 |

No acknowledged save was lost. The first two seconds from cold were slower, by our reading because 28 clients then shake hands with all three members at once.

## What failed, and what was not built

| Option | Outcome |
|---|---|
| A failure counts as an answer of 10 s, and fades like any other | The median fell from 358 to 113 ms, but the p99 stayed at 3.2 s. One hiccup or election marked the sound members as failed, and that kept some clients with the slow one for a minute |
| Move the lead from a slow member | Not built. Without its clients, a leader with a quarter of its time held the p99 to under half a second. A move drops the proposals that are in flight, and in an overload the leader is always the slowest, so the lead would go round and round |
| Ask two members at once, and take the first answer | Not built. It doubles the log, which is what limits a group |
| A lower priority for a node's threads that speak to the store | Not built. They share locks with the main thread, and on a node's own machine a member's loss cost only 5% more time |

## What is left

With one member down, both others are needed for every answer, so a slow one of those two still sets the pace. That was the case in the million homes' run.
