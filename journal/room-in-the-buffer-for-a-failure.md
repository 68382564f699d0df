# Room in the buffer for a failure

## The problem

In hub-of-two the survivor of the kill collapsed for good, on a machine with 19 cores idle. The counters showed tens of thousands of lost reads a second, pinned blocks evicted, and twice the feeds.

## Finding it

We sampled each thread's running and waiting four times a second, and recorded the head's stacks around the kill. All runs here had 24 cores of a machine that was busy on its other 8.
With 5,600 viewers and a kill at 40 s nothing went wrong. With 7,060 and a kill at 65 s the collapse came back. By then merges had filled the buffer.

| Suspect | What we saw |
|---|---|
| The threads that read film fall behind | Wrong. The busiest ran for a quarter of the time. The lost reads began with boxes' messages, which the late head skipped |
| First-touch page faults, or the pool's limit | Wrong. There were a few hundred faults a second |
| Lanes | Wrong. The busiest ran for under half of the time |
| The head is nearly full before any landing | Wrong. It ran for 0.44 with 3,500 viewers, and for 0.55 with 5,600 |
| The head, for another cause | From 0.8 to 2.2 s after the kill, **46% of it was in `Film::forget`** |

The chain had four links.

1. The buffer's price let merges fill all but 0.4% of it.
2. A start holds 4 to 8 s of film behind its stream, in case others want it, until its title is regrouped. A rush puts that off for up to 3 s. So each guest pinned all that it was sent, where a viewer pins 0.6 s.
3. The overflow evicted from the fullest title, whose film was for merges, and not the guests' film that nobody would read. Those merges then needed streams of their own, which doubled the feeds.
4. Each eviction rebuilt every hold of that title, at about 200 µs. The head fell behind, and film that it had not sent stayed pinned.

## The rule

The buffer is booked like the link. A node keeps 0.9 s for each stream of its part of its fullest peer's viewers, less the guests that it has. That comes out of what merges may hold, and never out of its own viewers' working room.
A guest then takes no more than was kept for it: when a regrouping is put off, each start's holds are cut back to their last known reader. If the buffer overflows anyway, an eviction rebuilds only the holds that had the block.

On Friday's nodes the room is 0.2% of the buffer, by arithmetic.

## What each step gained

Run, once each, with a profiler on the head.

| | Admitted | Moved, p99 | Stalls | Frames in gaps | Pinned blocks evicted |
|---|---|---|---|---|---|
| efc1d2f4 | 7,060 | 2.85 s | 7,726 | 327,504 | about 9,500 |
| The three cures, with the door held open | 8,750 | 2.14 s | 388 | 2 | 0 |
| And lanes that read their boxes, and [guests that keep asking](failing-over-as-a-crowd.md#guests-who-backed-off) | 8,750 | 0.63 s | 0 | 0 | 0 |

The three cures were not run apart. The second row also skipped boxes' messages only once they were 400 ms old, and not after 100 ms of backlog. That lost: boxes repeat themselves sooner than that, and 60,000 messages were dropped in one second.

## What else lost

| Tried | Result |
|---|---|
| Refuse newcomers unless the buffer has 0.9 s for each viewer of the node and of its peer | It refused 53 openings in evening 850991, which keeps its promises without that. A simulated pair of 100 viewers with 50 s at each node lost one node with no stall. The door's present rule leaves a pair 0.45 s for each |

## How much room

Friday's 0.2% had hidden what the room costs a pair with a small buffer. A test of `plan` showed it.

| Room | A planned flash-neighborhood | Failures |
|---|---|---|
| 0.9 s for every guest | 459 server streams, where its test allows 416 | hub-of-two has no gap in three runs |
| None (`35db089b`) | Passes | hub-of-two has no gap in one run, with all 8,750 and a full buffer. Three pinned simulations of faults break |
| **That, up to a fortieth of the buffer** | Passes | Those three pass. hub-of-two has not been run with it |

So the other two cures are what ended the collapse. A fortieth was the only bound that we tried, and we judged it by those tests. We did not find out whether the three break for lack of room or by chance.
