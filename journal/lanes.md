# Lanes: who paces and sends

## The problem

One thread of an access node decided every train, and handed it to a send worker. At 6 Mbit/s a viewer takes 14 trains and 1.7 asks for repair a second, but only 2 blocks.
That thread cost 164 µs for each viewer-second, so it was full at about 6,000 viewers, and a pair's survivor must carry 8,750.

## Where to cut

| Option | Verdict |
|---|---|
| A whole sender for each share of the titles | Nothing would cross threads, since a session has one title. But a rush on one title would fall on one thread, and the buffer and policy would have to be split too. Not built |
| Workers that pace whole blocks, with leases and repair left behind | Tried as a probe: a quarter off the thread. A jump cannot recall a block, and asks need to know what has left |
| **Flows, leases and repair on lanes by rider; streams and the source on the head** | Built. One title's boxes spread over all the lanes |

What made it hard is that a group ties boxes of different lanes together. Each tie became a message:

| Tie | Now |
|---|---|
| A stream asks whether a backlog is empty | The head keeps a record of each backlog, which the lane's reports empty. It errs only toward "still to send" |
| A flow waits for a block that the source lacks | That record waits, and delivers three blocks ahead. A lane has no cache. It keeps a weak reference to the last block, for repair |
| A line leaves room for its groups | Each lane has a copy of each group's load |
| An ask is trimmed by what the group has yet to send | The ask visits the group's lane, and goes from there straight to the box's |
| Hearers pay for a group's parity | Their lanes charge them, and each passes its sum to the group's |
| An echo waits for an idle line | The 16 boxes of the panel have each train reported. "No block is due" would not do: on a narrow link one always is |

## Sharing the link

| Option | Verdict |
|---|---|
| Equal shares | A lane with more than its part of the leases breaks the promise. `ALaneThatHasAllTheLeasesIsNotHeldToAnEqualShare` shows the case |
| One atomic clock, which leased film may push further ahead than spare film | Exact and short, but it is state that threads share, so a simulation would not have its races |
| **The head books each lease against its lane, and deals out the spare equally** | Built. No lane can count the whole node's last second, so several keep 1% free for their bursts |

That margin was at first a quarter of a very small budget, since each lane could make up 160 KB. With three lanes forced on small simulated nodes, `cold-start` and `full-buffer-breaks-pictures` each
failed on 7 seeds of 8. Several lanes now make up 3 ms at most, and both pass on 16 of 16. The other 21 hard scenarios that were tried passed at once.

## What each change gained

Run on 16 cores of a busy machine, once each: one node, 4,000 viewers at 6 Mbit/s, 1% loss, with the refusal of newcomers by strain switched off. Microseconds for each viewer-second.

| Program | Head | Lanes or send workers | Node |
|---|---|---|---|
| 8da2fa5c | 164 (at 3,000 viewers, on another day) | 225 (the same) | 584 |
| Lanes (two runs) | 137 | 293 | 550, 614 |
| Asks for packets of a block that is under way skip policy | 101 | 294 | 577 |

The last row was also measured ten seconds further from the arrivals, which explains about 10 of its gain.

## Wrong guesses

- We expected the node as a whole to get much cheaper, as a model of lanes had been. It did not. The kernel takes 230 of a lane's 295 µs, or 17 µs a train, and about half of that is delivery on loopback. What lanes remove is the ceiling.
- We expected the head to fall to 70 at once. What was left was cache misses: each ask walked the title's feeds to choose a server for a block that the node held (7.5 µs), and rebuilt the viewer's sent blocks (10).
- Holding the link's bookings in a heap cost 2 µs. They now end in steps of 5 ms.

## Seeds

Any change in the order of sends draws every simulation's losses afresh. Fresh seeds that break a promise, before and after:

| Scenario | 8da2fa5c | Lanes |
|---|---|---|
| `lone-node-came-back-in-two-slow-waves` | 6 of 64 | 7 of 64 |
| `rebooted-boxes-started-with-no-lead` | 2 of 32 | 3 of 32 |
| `node-dies-in-a-storm-on-full-servers` | 1 of 32 | 2 of 32 |
| `lone-node-heals-late` | 9 of 64 | 10 of 64 |
| The evening 830150, with other seeds | 3 of 32 | 3 of 32 |

The pinned seeds that now fail stay as expected failures, and the next seeds that pass guard the old cures.

Later changes of policy turned some of those back, so the evenings 830150 and 850991 are now kept as scenarios too, whose ranges of seeds show their bugs whatever the order of sends.
With three lanes forced, 55 of the 56 scenarios of old bugs keep their promises. `starts-outran-their-server` breaks `refusal` once, which was not traced.

We traced `lone-node-heals-late`. A node that has cut itself to a dozen streams sends slowly, and is asked for 10 to 30% of its packets, which fails trials that added next to no padding.
Excusing a trial that added less than was lost gave 7 of 64, which is no cure, so it was left out.

## A run that told us little

One run of `hub-of-two` on 24 cores admitted about 3,000 of 8,750. Jobs of idle priority shared those cores, and every thread waited for about a fifth of the time, whatever its load: the head ran for 0.37 and waited for 0.19.
Strain counts waiting, so the door shut. On cores of its own the head had waited for 0.01. The 1,570 guests moved within 0.67 s with no stall, and one scan waited for 5.7 s, which broke `refusal`.

## What was left

[A head for 20,000 viewers](a-head-for-twenty-thousand.md) took this up. Of the head's 100 µs for each viewer-second:

| Cause | µs | Next step |
|---|---|---|
| The kernel: small datagrams, and sleeping | 24 | Have lanes read, open and seal boxes' messages, by subscriber. Echoes must still be timed where they leave |
| Asks, from the envelope to the lane | about 15 | With that, an ask for a block that is under way need never reach the head |
| Blocks coming in | about 13 | Mend them on the thread that reads them |
| Walking each title's pins, to free spare blocks | about 9 | Keep the pins from one regrouping to the next |

The node's 577 µs are 101 on the head, 294 on lanes and 178 for reading, against a goal of about 340. Moving work between threads will not close that: it takes fewer trains, or cheaper ones.
