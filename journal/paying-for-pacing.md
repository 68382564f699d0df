# Paying for pacing

**Problem.** With the paced sender an access node cost a fifth more than in 1.0.0, one-stream no longer fitted 8 cores, and on a busy machine a node of
1,000 viewers could fall into a state in which its servers sent everything and it passed on an eighth. Figures are **run**. *Quiet* means a 32-core machine
with nothing else on it, and *busy* one with a load of 50 to 130, where only the shares of a profile mean anything.

## The roofline

one-neighborhood takes in 3,300 streams (2.5 GB/s) and sends about 4,200 (3.2 GB/s). A block is 261 packets, so it comes in 7 trains, and leaves in 7, or in 33 to a group.

| Each second | Count | Least cost | From |
|---|---|---|---|
| Trains in | 48,000, of two calls each | 0.36 cores | Reading in place, 9,200 streams a core: one copy, from cold memory to cold memory |
| Trains out | About 75,000 | 0.6 cores by copy in trains of 43, 0.73 in trains of 22, 0.4 uncopied | The races, here and [before](a-neighborhood-on-three-cores.md) |
| Boxes' asks, and the answers | 8,000 | Under 0.1 cores | 93% of blocks lose a packet at 1% |
| Memory | 5 GB/s in, and 6.4 more if sending copies | | Far under the machine's, but every train misses the cache |

So no node here can take much under 0.9 cores, nor one that copies under 1.1. 1.0.0 takes 2.5.

## Blocks that come in pieces

The receive workers took a block to be over after 3 ms of silence, or when the same server sent another. That was true when a block left in one burst. A paced server
sends its blocks in turn, and a full one no faster than they play. The rest of each block then went to the thread of logic a datagram at a time, copied three
times: over 30% of the node's profile (busy). That made it late, so it asked for more, so the servers were fuller. Two fixed limits closed the trap: 530 partial blocks, each given
up for the next, and 26 ms of film waiting for the loop.

Now a worker keeps any number of blocks under way, for up to 120 ms between trains, and both limits grow with the budget. Those functions left the profile.
We considered sharing a block between the worker and the loop as it fills, and did not: a train is read into place before its later headers can be checked.

## No copy on the way out

`path_race`, once, busy, so take only the order from it. Streams sent a core:

| Packets a train | 8 | 22 | 43 to 45 |
|---|---|---|---|
| Copied, `sendmmsg` | 2,323 | 4,073 | 3,598 |
| Copied, io_uring | | | 4,109 |
| **`vmsplice` and `splice`**, huge pages | 2,135 | 5,112 | **8,822** |
| The same, small pages | | | 6,813 |
| `sendfile` from a memfd, which had no huge pages | | | 4,704 |

`MSG_ZEROCOPY` lost earlier, because loopback copies for it anyway. That loss is loopback's alone: on a network card it would copy nothing, and it says when a page is free.
We did not race AF_XDP. It has no segmentation offload, so it pays for each packet, where a call for each packet got 400 streams a core. It also needs privileges, and its own ARP and routes.
Nor did we race between namespaces, or try any kernel but the test machine's.

So messages of 20 KB or more go by `vmsplice`, and any that the kernel refuses is copied. Quiet, at full size, the node's send workers went from 1.33 cores in 1.0.0 to 1.02, with
more trains, and the servers' from 0.92 to 0.65.

The kernel never says when it has done with lent pages. From the heap, a late packet could carry whatever was put there next, keys included. So only the block pool lends, which holds
nothing but sealed film, and servers got one too. A freed block rests for 0.2 s. Only a reader on the same machine, or a packet that waits for ARP, can be later, and it gets a block that fails its seal and is fetched again.
A node counts those in `blocks_damaged`.

**Huge pages for the servers' pools lost.** They saved about 0.1 cores of the node's reading and the servers' sending. But first touching them on a fresh virtual machine took the servers' threads from 0.9
cores to 1.2, and that run had 29 stalls during the arrival, against 3 in the next. We had learned this once before.

## Waking

In one-stream a node has a few trains a millisecond, and woke three workers for them: a quarter of its profile (busy). The loop now sends up to four itself if their worker is idle.
With that and the above, one-stream kept every promise on 8 quiet cores. The nodes took 0.86 cores, against 0.40 in 1.0.0, and the simulated boxes 5.3 against 2.3, since each now takes 33 trains a block.

## The one thread of logic

It is the limit, and its profile is flat: nothing over 10%, and nearly all of it waiting for memory. Quiet, at 4,375 viewers, one run each:

| Step | At 40 s, in the arrival | At 60 s | At 80 s, with the buffer full |
|---|---|---|---|
| 1.0.0 | 0.56 | 0.48 | 0.47 |
| All of the above | 0.68 | 0.60 | 0.67 |
| Flows prefetched together, blocks found by one hash, the heap in huge pages | 0.66 | 0.55 | 0.62 |
| Routes in few pieces, and a cheaper regrouping | 0.54 | 0.52 | 0.53 |

We had expected the second step to halve it, and it gave a twelfth. We did not time its three parts apart. Ten thousand viewers need about 1.2 cores of this thread, so **no tuning of it carries
big-node**. The thread must be split, and we did not get to that. Titles split well, but for what they share: one ledger of leases, one link to each server, and a box's session, which changes title.
The sender is about a third of the thread, and the calls that send and read small datagrams a sixth, so those could leave first.

## Stopping short of the limit

A node used to refuse newcomers only once it ran late, and let them in again when it did not. In big-node it so crept up to 5,060 viewers, and then lost them all when its buffer filled.
Refusing above 80% of the thread's time, looked at once a second, reached 6,440 and collapsed too. Our reading is that each second under the mark let in most of the 900 boxes a second
that were trying again. The meter now has a memory of 0.3 s, and the mark is 75%. Each late block also listed all the rings of its title, so lateness fed itself, and long lists are now kept for 40 ms.

With both changes big-node held at about 5,800 viewers and kept every promise, and so did 20,000 offered, at 4,650. We do not know which of the two did it. The thread then runs at 82%, as refusing
is work too, and controls take 0.7 s at p99, for a reason that we did not find. 1.0.0 reached 9,400 before it lost them all, so the limit is now safer and lower.
