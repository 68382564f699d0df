# Where Friday's cores go

## The problem

friday-thin took 19.9 cores at `efc1d2f4`: access nodes 8.3, boxes 6.2, servers 2.8 and the store 2.6. The roofline is 13, and the aim 14. **The aim is missed.**

All figures are run, once each but for the ramp. Profiles are of `bench/friday KVOD rush --part 4`, on 8 cores of a machine whose others were compiling.
Two runs then differ by a tenth, so we raced within one run where we could: a throwaway build gave the change to every other process.

| Role | The kernel | The largest of the rest |
|---|---|---|
| Boxes | 26% | Prefetching a box 7%; timers 5%; the buffer's eviction 4% |
| Servers | 28% | Walking trees 13% |
| An access node's head | 20% | Listing and sorting what is pinned, and sets of blocks, 17%; the allocator 4% |
| Its lane | 61% | |

## What each change gained

| Change | Gain | Known from |
|---|---|---|
| A receiver's seats in a title lie in one array. Each ask for a scan's picture had walked a tree of hundreds | Walking trees fell from 13.5% of a server to 5.7% | Two profiles |
| A box sleeps while beacons come unchanged. It had been woken every 160 ms, to see whether its node was silent | 6% of the boxes | Two hosts against two |
| Huge pages for the heap, without `reserve_buffer`. Not kept: they are never given back | 4% of an access node; nothing for a server | Two nodes against two, and five against five |
| A daemon looks for the end of a second 20 times in each, not 50 | None that we could see: the idle cluster took 2.03 cores, for 1.98 | Two runs |
| An access node that two servers watch keeps no watched links of its own. Not kept: the test of a rack that is cut off failed. It is in the commit "Give up a lone silent peer within a second, however late it was" | With the row above, 1.81 for 1.86 | Two runs |

We had expected a fifth from the boxes' sleep, as those were about two in five of their wake-ups by our count. They were the cheap ones.
A sleeping box learns late of beacons that its own line has lost, so only boxes whose lines lose at most 2%, and not in bursts, are let sleep.

## The ramp, on 32 quiet cores

`bench/friday KVOD ramp`, three times each in turn. The later commit also has lanes that read their own boxes, a cheaper head and longer naps. Every run passed, with about 60,540 viewers and no stall, gap or refusal.

| | `efc1d2f4` | `3834409e` |
|---|---|---|
| Cores at the end | 21.88, 19.80, 20.49 | 18.90, 18.44, 18.82 |
| Of the median run: access nodes, boxes, servers, store | 8.4, 6.5, 3.2, 2.4 | 7.6, 6.0, 3.0, 2.3 |
| Processor seconds, in the whole run | 4,805; 4,345; 4,470 | 4,062; 4,278; 4,289 |
| Starts at the median, in ms | 166, 166, 166 | 177, 178, 178 |
| Controls at p99, in ms | 132, 131, 136 | 141, 139, 143 |

Starts are 12 ms slower. That was not traced. Our guess is that a box's request and its answer each now wait for a lane's nap, which is 6 ms in this scenario.

## A second pass

Shares are of the role, from profiles of the ramp on 12 cores and of the idle cluster. Only the huge pages were measured by themselves.

| What we saw | Change | Gain |
|---|---|---|
| The allocator and page faults: 8% of a head | Huge pages from 300 sessions on. A node with a crowd fills its buffer anyway | 4% of an access node, with eight raced against eight. 2% of a server, which was not kept |
| Each repeated beacon was read from a cold parcel: 2.4% of the boxes | The first beacon stands for its repeats | Under 1.4% in a later profile of saturday-thin |
| A box's eviction ranked all its slots: 2.2% | Steady play drops the oldest | Under 1.4% there, but the search beside it went from 1.5% to 2.9% |
| That eviction moves every slot | Boost's `devector` | **Not kept: it crashed** at an insert before a lone element. No unit test made one |
| Cutting runs of blocks: 8% of a head in a steep ramp, a fifth of it one stalled load | They are cut in place | Not measured |
| Opening files: 5% of the idle daemons | Threads' clocks stay open | Not measured apart |
| OpenSSL, by our reading mostly for the guards' verdicts: 13% of them | A handshake carries no root certificate | Not measured apart |

The ramp, three times each in turn on 32 quiet cores. Every run had about 60,540 viewers and no stall, gap or refusal. The later commit still had the `devector`.

| | `4d988bd9` | `d486c153` |
|---|---|---|
| Cores at the end | 19.32, 17.81, 19.23 | 18.30, 19.52, 18.22 |
| Processor seconds, in the whole run | 4,156; 4,047; 4,334 | 3,950; 4,058; 4,002 |

That is 4% less time at the median. The cores at the end differ by less than the runs do. In the later commit's second run, the machine waited seven times as long for its host's processors.

Looking up a title is 5% of a server and 2% of a head. It was left, as a faster table has no fixed order, and we had not checked who depends on that.

## Wrong guesses

- **That 640 idle links beat 20 times a second.** Only 112 at most do, and [the others rest](links-that-rest.md). An idle node's profile is flat, and two fifths of it are the kernel's.
  1.0.0, whose links never rest, took 1.41 cores beside that 1.98. The difference is all the store's: members and guards take 0.71 for 0.30, and the nodes' other threads 0.21 for 0.03.
- **That a quarter of Friday can be filled quickly.** Filled in 80 s, a node has 5.5 feeds for each viewer, where Friday's has 1.3 to 2, and it costs twice as much. A hub of four also keeps a quarter of its time for a failure.
  So it refused viewers from 1,600 a node on. A part shows where the time goes, and not how many viewers fit.
- **That the median start, 167 ms for 1.0.0's 127, is lost time.** By our reading it is [the cushion of an opening](a-busy-machine-or-a-narrow-link.md): the ramp's viewers open inside a block, and wait for a second one.
  Those who opened at a film's beginning, later in the same run, took 127 ms.

## Broken promises after a stop of every process

Half of Friday's nodes, with 30,000 viewers on 16 cores, were stopped for 1 s and then for 5 s. There was no gap from 15 s after either. The checker counted six violations of `refusal`.
All belonged to three commands that were pressed in the last 70 ms before the long stop, and so waited through it in boxes that were frozen themselves. The checker is not told of such stops.
Of the 4,071 saves that were waiting within half a second of its end, 70% were answered within 1.5 s and 99% within 4 s. The last took 7 s more than the stop.

## On 12 cores

`taskset -c 16-27 bench/friday KVOD rush --viewers 30000 --over 140` is a little steeper than the ramp, and half as long. It held 23,693 viewers on 11.2 cores, refused the rest, and interrupted nobody. It had one frame in a gap, and 74 stalls.
It broke `refusal` 86 times. In those that we read, a control waited 5 or 6 s though links had room, or a newcomer was told "full" and not "busy", as 63 of 44,084 were. By our reading both are nodes that were short of time.

## What is left

No function has over 7% of any role. A block of three packets costs two sends, two reads and about six cold visits to an object, whatever its size, so the next third must come from fewer events.
The likeliest are fewer feeds for each viewer, one socket for a host's boxes, and presenting a block in the turn in which the next arrives.
