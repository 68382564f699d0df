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

With a ramp of 90 s the store was overloaded too, at 23,200 a second, and it did not recover from a leader's death within 30 s. Nothing acknowledged was lost.
The applying thread was the bottleneck. In overload a member made 4.8 reads for each put, where 2.3 are needed, so about half of its lookups served repeats.

A lane of their own for relayed saves, with only the room that a batch has left, brought that to 3.1 reads, but did not end the overload. We concluded that a million homes need [two stores](store-sharding.md). That was a wrong guess.

## A repeat shares the first one's answer

A repeat that came while its save was in flight went into the next batch, and cost two lookups on each member to learn that there was nothing to do. The slower the store, the more of those there were.
`PendingSaves` now gives it the first one's answer. It went in with the lane for relayed saves, and was not run without that.

These are at 25,000 saves a second, on 16 cores of their own, while the other 16 compiled or tested on the same disk. Each row is one run. Cells give the median, p99 and longest wait in ms. Nothing acknowledged was lost in the first three; the last was cut off before its count.

| | At rest | After a compaction | After the leader's death | Cores |
|---|---|---|---|---|
| Before | 1,687; 3,443; 7,309 | | 2,439; 7,669; 15,450 | 5.8 |
| After, 15 s at rest | 111; 209; 753 | 120; 707; 1,057 | 139; 1,168; 1,605 | 4.4 |
| After, 60 s at rest, on a busier machine | 119; 260; 425 | 253; 1,489; 1,945 | 130; 1,003; 2,453 | 5.3 |
| The same with steps of 1,000, on a still busier one | 142; 1,239; 2,591 | 168; 1,932; 2,749 | 284; 1,764; 2,115 | 5.5 |

The applying thread went from 0.86 of a core to 0.53. The store now works off the backlog of a ramp, a compaction or an election, on 8 cores too.

**The aim of a p99 under 250 ms through a leader's death is still missed.** Over the third row's two minutes it is 1.3 s. An election alone holds a second's saves, and a compaction of two million old values kept waits near 1.5 s for 20 s.
The benchmark is also kinder than a real night: it has no reports, which add a third to the keys that are written, and no cold keys for a compaction to walk. So for that aim, two stores are still the next step.

| Also tried | Outcome |
|---|---|
| No test of the marks of forgetting, a failure branch of one read, `GOGC=300` and commits of 10,000 puts, all at once, as a bound on what they could give | 4.26 cores against 4.36, and no better p99. We had expected an eighth of applying. A cold lookup in the index is the cost, and the put needs that anyway. None is kept |
| Steps of compaction of 2,000 keys, and not 20,000. etcd applies nothing during a step, and rests 10 ms after it | Kept. At 7,000 saves a second with 800,000 old values, the longest save took 216 ms, against 514. The three stores of this and the next row overlapped on 8 cores, which favored the later ones |
| Steps of 1,000 | 160 ms there, but no better at 25,000, and a slow disk would not keep up |

The shorter steps had a trap. The period was four times a compaction's length, and erasing now takes a fifth to a third of the period in a busy store. Each period could so be longer than the last, for ever.
It now follows only the walk of the index, which does not grow with it. This is from arithmetic; no run was long enough to show it.

## The save of 3.1 s

We took it for the cut of the leader, and planned to tell a dead member from a slow one by HTTP/2's ping. The history says otherwise: the cut held saves for 1.7 s at most.
The slowest two came at 615 s, with no fault in the store, in the worst of three slow spells that lay 125 s apart, as compactions do. For 3 s the median save took 0.5 s.
A box loses 1% of its messages, and its fifth repeat comes at 3 s. Its third and fourth go to peers, which drop them when they are behind. So the cure is a store that does not fall behind.

Smaller steps of compaction were tried at 11,000 saves a second, with 360,000 old values. The longest save took 241 ms with steps of 20,000, as before, 269 ms with 4,000 and 342 ms with 1,500. So we left them, wrongly: a real period leaves two to eight times as many old values.

## A stop of every process

A wait that the process slept through used to count against the member. So after a stop each client closed its connections, shook hands again and sent its batch twice,
and after 3 s each node lost its watches, told all its boxes that it was out of touch, and read the catalog again. Now such a wait begins again, once, and a watch's lag counts only time in which the node ran.
This is from reading the code.

## At rest

Each watch read the store's revision every second, which was 72 rounds of Raft a second for 59 nodes. A watch now takes the revision from whatever its process last read.
And a guard no longer makes TLS session tickets, which no client used.

With friday-thin's 59 nodes and 16 viewers, the store took 0.77 and 0.80 cores before, 0.67 and 0.80 with the first change, and 0.59 with both. In two runs back to back, the whole cluster went from 1.94 to 1.66.
Of the rest, 0.94 is the logic threads of servers and access nodes, whose 640 links each beat 20 times a second. That is where the aim of 1.5 must be found.
