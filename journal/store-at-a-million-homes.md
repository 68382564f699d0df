# 25,000 saves a second in one store

**The problem.** A million homes make 25,000 saves a second from 56 access nodes. At that rate `store_bench` collapsed: 13,900 a second, with a median wait of 4.7 s.
And in friday-thin the longest save took 3.1 s, against a target of 3.

All figures were run on 8 cores of a 32-core machine whose other cores were compiling, at a load of 60 to 85. The members, their clients and one disk shared those.
Runs that should be alike differ by about a tenth.

## The roofline

A member applies its log on one thread, so that thread is the limit, however many cores there are. A profile at 7,000 saves a second, on a small store:

| Work | Cost | At 25,000 a second |
|---|---|---|
| Applying a save: decoding, two conditions and a put. Half of it is cache misses in etcd's index | 21 µs on each member, and about 40 µs with 250,000 keys and a contested cache | 0.5 to 1 core on each, of at most 1 |
| Receiving it, its second word, and garbage | About 30 µs in all | 0.8 cores |
| A batch's rounds of Raft, `fsync`s and wake-ups, in all three | About 5 ms | 2.8 cores, for 560 batches |
| The node's own work | 118 µs, most of it `malloc` for trees of JSON | 3 cores |

So one store can do 25,000 to 47,000, if nothing is wasted.

## What each change gained

At 7,000 saves a second from 16 nodes, in the members' cores.

| Tried | Before | After | Kept |
|---|---|---|---|
| The second word is read with no round of Raft, and asked again in the old way if the member is behind, as it is one time in ten | 1.82 | 1.69 | Yes |
| Batches every 100 ms, and not every 72 | 1.69 | 1.69 | Only with the next |
| All nodes send on the same ticks of the store's clock, so that their batches share rounds and `fsync`s | 1.69 | 1.45 | Yes. The median wait goes from 37 to 92 ms, and p99 from 88 to 127 |
| `GOGC=400` | 1.69 | 1.66 | No: within the noise, for much more memory |
| `GOMAXPROCS=2` | 1.69 | 1.63 | No: it caps catching up |
| A timer slack of 1 ms, since Go's monitor thread took 11% | 1.69 | 1.87 | No |
| Saves are written straight into gRPC's messages, and `Claims` reads those | | | Yes. It spares the nodes, and was not measured apart |

At 25,000, once a ramp of 7,000 openings a second has overloaded the store:

| Tried | Saves a second | Median, p99 |
|---|---|---|
| All that was kept above | 23,900 to 26,700 | 1.7 to 2.3 s, 4 to 12 s |
| The same, with the members' folders in memory | 27,300 | 0.13 s, 4.8 s |
| Batches of 256 keys, and a slow store gets only an eighth of a batch of relayed saves and reports | 25,100 | 1.6 s, 3.1 s |
| That, without the common ticks | 23,700 | 2.5 s, 14 s |
| That, with etcd's database committed every 500 ms and not every 40 | 25,400 | 2.4 s, 3.9 s |

The second row showed the limit of 128 keys. A node has one batch out at a time, so when an answer takes over 285 ms it falls behind for good, though the store has room.

**The aim of 25,000 with p99 under 250 ms is missed.** With a ramp of 90 s the store was overloaded too, at 23,200 a second, and it did not recover from a leader's death within 30 s. Nothing acknowledged was lost.
The applying thread is the bottleneck. In overload a member made 4.8 reads for each put, where 2.3 are needed, so about half of its lookups served repeats.

What to try next, on a quiet machine:

- Give relayed saves a lane of their own, which gets only the room that a batch has left. Each makes two nodes' guesses stale. It was built, and reads fell to 3.1 for each put.
  Run back to back, it made 23,100 saves a second against 23,900, with a p99 of 11 s against 17. That does not end the overload, so it was left out. `bench/store/relayed-lane.patch` has it.
  With it, Friday's 7,000 a second took 1.3 cores, with a p99 of 138 ms, and the leader's death held saves for 1.0 s at most.
- Answer a repeat that arrives while its save is in flight from that save's own answer.
- Test the marks of forgetting once for each batch, and not for each key. That and a shorter failure branch are about an eighth of applying, by the profile.
- Those may give a third more. Draining the backlog of a leader's death needs about twice the rate, so a million homes probably need [two stores](store-sharding.md).

## The save of 3.1 s

We took it for the cut of the leader, and planned to tell a dead member from a slow one by HTTP/2's ping. The history says otherwise: the cut held saves for 1.7 s at most.
The slowest two came at 615 s, with no fault in the store, in the worst of three slow spells that lay 125 s apart, as compactions do. For 3 s the median save took 0.5 s.
A box loses 1% of its messages, and its fifth repeat comes at 3 s. Its third and fourth go to peers, which drop them when they are behind. So the cure is a store that does not fall behind. friday-thin has not been run with these changes.

Smaller steps of compaction were tried at 11,000 saves a second, with 360,000 old values. The longest save took 241 ms with steps of 20,000, as before, 269 ms with 4,000 and 342 ms with 1,500. So those are unchanged.

## A stop of every process

A wait that the process slept through used to count against the member. So after a stop each client closed its connections, shook hands again and sent its batch twice,
and after 3 s each node lost its watches, told all its boxes that it was out of touch, and read the catalog again. Now such a wait begins again, once, and a watch's lag counts only time in which the node ran.
This is from reading the code.

## At rest

Each watch read the store's revision every second, which was 72 rounds of Raft a second for 59 nodes. A watch now takes the revision from whatever its process last read.
And a guard no longer makes TLS session tickets, which no client used.

With friday-thin's 59 nodes and 16 viewers, the store took 0.77 and 0.80 cores before, 0.67 and 0.80 with the first change, and 0.59 with both. In two runs back to back, the whole cluster went from 1.94 to 1.66.
Of the rest, 0.94 is the logic threads of servers and access nodes, whose 640 links each beat 20 times a second. That is where the aim of 1.5 must be found.
