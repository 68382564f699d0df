# Fewer cores for the same night

**Problem.** Friday's servers, access nodes and store took 11.6 to 12.8 cores on 704a9876, for an aim of 10, and [9% more since](friday-with-groups-and-the-governor.md).
An access node took about 500 µs a second for each stream of 6 Mbit/s, for an aim of 400. **Both aims are missed.**

Figures are **run**, once each unless a list is given, on 5 to 8 Xeon cores of a virtual machine whose others were compiling. It has no cycle counters, so they are processor time. The comparison with nginx had another machine.

## How small gains were measured

Two runs of one program differ by a tenth. So two quarters of Friday ran at once on the same cores (`bench/friday KVOD rush --part 4 --viewers 16000 --over 40`).
A throwaway preloaded library gave the change to the even processes of one, and the odd ones of the other. Threads that a change could not touch then differed by up to 2%.

## What had grown

At 6 Mbit/s, **`kvod run` had stopped lending**. [The rule for loans](lent-pages.md) kept `vmsplice` for addresses in 127.0.0.0/8, and its author took `kvod run` to have those. It has 10.0.0.0/12, on its loopback.
So its nodes tried `MSG_ZEROCOPY`, were told that the kernel copies, and rested. Copying, and clearing pages for it, were 37% of the lanes. No test looked at such a network, and no run at the full rate had followed.

Friday's thin blocks are never lent, so its 9% has other causes. We profiled a quarter of the ramp on both programs. The lanes took the same, the heads 6% more and the servers 7%.

| Cause | Of a head | Of a server |
|---|---|---|
| A stream's riders in a B-tree. Most streams have one rider, whom the array had held in place | 1.5% | 1.8% |
| The table of open grants | 0.4% | |
| Conversions of time that are no longer inlined | 0.6% | 0.2% |
| The rest, in no function over 0.3% | 3.5% | 5% |

None of the three is cured here. And **half of it is not explained**, and may be noise: the same two runs' own counts, 20 s later, put the unchanged lanes 15% apart.

## The steps

| Step | Alone |
|---|---|
| Film is lent by pipe within any network that lies on a loopback | 2,000 viewers at 6 Mbit/s. The node: 0.99 cores for 1.15. Its lanes: 0.47 for 0.74, but its reading 0.35 for 0.29, from colder memory. Servers: 0.79 for 1.02. Boxes: 1.01 for 0.89 |
| A process keeps one connection to each guard | Background threads: 1.4 ms a second for 3.4 on a server, and 18 for 23 on an access node. The guards of a quarter of Friday: 0.04 cores for 0.12 |
| A node that sends 100 streams has huge pages for its heap, and sleeping threads' clocks are read once a second | Together, with the row below: 3.6% of a server, and 1.5% of a head. Huge pages from the very start had given a server 6%, and the clocks had been 4% in the profile |
| A beacon's hearers are fetched ahead, and a generated frame's size is worked out faster | From two profiles of the boxes: 1.8% for 2.9, and 0.6% for 1.5. The race showed 1% in all, which is within its noise |

The first gain is loopback's. A node with a network card already lent, so the step only makes `kvod run` measure that again. It brings back the old fault too: a reader on this machine that is over 0.2 s late loses film, and asks again.

Each node had asked a guard for a verdict or the date about every two seconds, on a new connection, because one had held a thread of the guard. Since [the one listener](one-listener.md) none does.
A handshake cost each end 5 ms or more here, as this machine's OpenSSL is set to prefer P-384. Stock settings should make both the cost and the gain smaller. We did not override the host's choice.

## Old against new, beside nginx

Three times each in turn, on a rented machine of 32 EPYC cores. The two comparisons of `make bench` ran side by side, on 8 cores each. Every run kept every promise. Figures are viewers a core.

| Program | Node, from memory | nginx | Node, from its drive | nginx | Servers | Boxes' cores | Waited for the host |
|---|---|---|---|---|---|---|---|
| f62abf13 | 1,450 | 859 | 1,494 | 1,762 | 1,323 | 2.27 | 0.4 s |
| e89f08a5 | 2,022 | 856 | 1,743 | 2,065 | 1,773 | 1.89 | 0.4 s |
| f62abf13 | 1,306 | 690 | 1,310 | 1,757 | 1,228 | 2.45 | 7 s |
| e89f08a5 | 1,637 | 735 | 1,346 | 1,721 | 1,424 | 2.39 | 47 s |
| f62abf13 | 1,458 | 822 | 1,334 | 1,742 | 1,266 | 2.29 | 5 s |
| e89f08a5 | 1,980 | 855 | 1,741 | 1,973 | 1,727 | 1.92 | 0.4 s |

From memory the node went from 1.7 to 1.9 times nginx to 2.2 to 2.4, for an aim of 3.5. With a drive it went from 0.75 to 0.85 of nginx to 0.78 to 0.88, for an aim of 1.3: nginx was faster in the same runs, so that gain is not shown.
The node is back where it was on 4.0.0, at 1,986. The manual had then put nginx at 633 and 1,535, from one run on a busy machine, which flattered kvod. It also had 2,475 for the servers, and **we did not trace why they now make 1,750**. 704a9876 was not run here.

## What gained nothing, or was not built

| Idea | Result |
|---|---|
| The program's text in huge pages (aligned segments and `MADV_COLLAPSE`) | 0.8% of a head, 3.6% of a server and 1.7% of the boxes, where untouched threads moved by 1 to 3%. Not kept |
| Larger thread caches in jemalloc, though a block's allocation is 3% of a head | Within 1% |
| A heap of timers with eight children; a frame's pattern made in a register | Both are in e89f08a5, and were taken back. The heap had 3.1% of the boxes for 3.7, with fewer boxes, and the pattern 1.5% of a server for 1.4 |
| Fewer turns for each nap | Counted: a loop polls 3.2 to 3.5 times for each nap, and the least is 3 |
| A faster way to read film | The kernel's copy is 71% of the readers, at 5.2 GB/s. Boxes, which copy into a warm buffer, get the same 5.2, so the limit is the cold source. Peeks and calls are at most 25 µs a stream |
| Reading flash with no threads, from files kept open | The readers' sleeps and opening are about 45 of 530 µs a viewer-second. The checksum is 50 and parity 50, both of which wait for memory |
| A flat index of titles | Looking one up is 2% of a head and of a server, and 4% with 60,000 titles. An index would save perhaps half. Not built |

## What is left

| µs a viewer-second, at 6 Mbit/s | Now | Roofline, reckoned | The gap |
|---|---|---|---|
| Reading | 180 | 110 | The roofline is one cold copy at 6 GB/s, of 0.87 streams |
| Lanes | 240 | 140 | Three calls for each train, loopback's delivery, and 60 of their own code |
| Head | 60 | 22 | Misses of the cache |

On Friday no function has over 5% of any role. We did not try link-time or profile-guided optimization, which are the likeliest way to a tenth of all roles at once.
