# A head for 20,000 viewers

## The problem

[Lanes](lanes.md) took the trains off an access node's head, which still cost 113 µs for each viewer-second at 6 Mbit/s. It was full near 9,000 viewers.
Even at 60 kbit/s, a shortened largest-node collapsed: 14,437 of 20,000 watched, with 15,258 stalls.

All figures here are **run**, once each, on cores of their own in a busy machine. The same program varied by up to a third between windows of one run, so a change's own gain is taken from profiles where they can show it.

## The roofline

Each viewer-second brings the head 2 blocks out, 1.6 blocks in, half a Want and a tenth of a save. Little of what they read is in a cache. We reckon a miss at 0.15 µs, and about 25 for each of those events, which makes 16 µs, and 22 with policy.
A system call for a small datagram took 13 µs, most of it in waking the receiver. So the work is to remove system calls, and then misses.

## What each step gained

| Program | Head, in cores: 4,000 viewers at 6 Mbit/s | largest-node at 60 kbit/s: watching | Its head: steady; storm | Stalls | Control p99 |
|---|---|---|---|---|---|
| efc1d2f4 | 0.43 to 0.47 | 14,437 | 0.66 to 0.80; 0.96 | 15,258 | 11 s |
| Lanes read their boxes (2ebe9edc) | 0.31 to 0.43 | 18,651 | 0.62 to 0.71; 0.89 | 119 | 2.6 s |
| The five changes below | Not run | 19,999 | 0.47; 0.78 | 2 | 264 ms |

The thin runs had 36 s for the arrivals. The first had 8 cores, of which it used 4, and the others 16.
The five were built together. These are their shares of the head's profile, before and after:

| Change | Where | Before | After |
|---|---|---|---|
| A crowded stream rests between walks of its riders, which are an array | `Stream::advance`, in the thin storm | 0.20 cores | 0.10, with a tenth more streams |
| The buffer's blocks are in pages of 16, with a bit for each | Making room, `put` and `holds_any`, at 6 Mbit/s | 10 µs | 4 |
| Asks to servers share at most 1,000 datagrams a second | `Links::ask` | 7.7 µs | 2.8 |
| A turn's reports, streams, messages and titles are prefetched together | The sender; regrouping | 13.6; 9.2 µs | 9.5; 5.1 |
| One status for each report; no look for the edition if a token opens every title | | 3 µs | 0.7 |

"Before" had 4,000 viewers and "after" 9,000, so the last four rows also have the gain of larger batches, and of more sharing. A token that lists rights still pays 1.7 µs for the edition.

## Who reads the boxes

| Option | Verdict |
|---|---|
| The head batches its system calls | A model had shown 9% of their cost. Not built |
| **The kernel steers envelopes to lanes by subscriber. A lane opens, seals, and answers asks for what it has just sent** | Built. About a fifth off the head. The node's total did not fall, since only the routing of asks vanished |
| Lanes answer unchanged Wants too | Not built. Each Want has the picture's place, its proof of play and its tally, and is when a blocked session is stopped. What is left of one is about 7 µs |
| Blocks are mended where they are read | Not built. The head must still make room and keep the block, which is most of the cost |

A box's film must leave by the lane that hears it. Rather than tell every lane of every box, the head picks a viewer's number so that it falls to that lane.
An ask for a group's block still goes by the head, which knows the group's lane. An ask that a lane answers is no longer a sign of life; Wants are.

## Wrong guesses

- We let the head take 256 messages in a turn, as its socket had. But the loop had also given sockets as long as the rest of the turn took. In a storm at 6 Mbit/s a turn took 30 ms, and 15,000 messages a second went stale.
  That run had 4,737 stalls and 39,250 frames of gaps. With 2,048, and with longer naps and a cheaper regrouping, the next had 749 and none.
- Taking all due streams off the timer wheel, to prefetch them, looked harmless. It changed simulated histories, and the evening 870102 broke `isolation`. They are now only looked at.
- We expected a few large causes. After the system calls, no function has more than 4%.

## Where it stands

At 6 Mbit/s on 24 cores, big-node before the buffer was booked for guests and beside a whole run of the tests, and largest-node at 1d68ca84. The other figures are in [the manual](../docs/performance.md#the-largest-node).

| Scenario | Head | Lanes | Readers | Head, for each viewer-second |
|---|---|---|---|---|
| big-node | 0.50 cores | 3.30 | 0.97 | 50 µs |
| largest-node, steady | 0.56 | 3.34 | 0.94 | 28 µs |
| largest-node, storm | 0.75 | 4.57 | 0.94 | 38 µs |

## What is left

- **The storm at full rate.** The node was busy throughout, and held controls back: up to 2,200 waited. Their p99 was 8.4 s in the run with 749 stalls, and 18.4 s in the last, which had 187. The first took 19.7 of its 24 cores on average, and the boxes' hosts ran 12 to 56 ms late, so threads probably waited for cores.
  That is not proved. The two stalls that we looked at were at the second block after a skip. A lane that waits makes up only 3 ms of its link, and then starts go without parity. Run it on 32 cores first.
- **Regrouping a crowd is one step.** For 10,000 viewers in a storm it took a fifth of the head, once a second, before its walks were prefetched. It should yield, or count companions without visiting them.
- **Refusals at the end of the arrivals**, when a hiccup makes the node busy. One cause that we saw is the first touch of a huge page of the heap, which took 22 ms of a 4 s profile. Touching a reserve at the start would cure that one.
- **Blocks coming in** are 30% of the head: the port's schedule, the reassembler's entry, and `Directory::find`. A block that comes whole needs none of the first two.
- **The node's total** is 480 µs for each viewer-second, against a goal of 280. Nine tenths of that is on lanes and readers, mostly in the kernel.
