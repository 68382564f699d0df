# HLS from a box

An HLS player pulls segments when it likes and never says where it is. The cluster pushes film at the speed of play, to a box
that was admitted. The gateway has to join the two, for 1,500 viewers a core. It had 300, with 15 MB each.

## The box is the player's clock

| Option | Why not |
|---|---|
| Treat each request as a fetch by name from the access node | No admission, no sharing, and a second path through the cluster |
| Serve whatever the cache has, at once | The player runs a minute ahead of its box, which then jumps for each miss. One FFmpeg takes a whole core |
| **Let the box play, and make requests wait for it** | Chosen. A player that asks in order costs no control at all, so it merges like any viewer |

A box has 2 s in hand. With the usual segment of 2 to 6 s each would be ready just as it was due, so a segment is about 1 s.

Ingest muxes a film as one stream, so its blocks already have running timestamps and counters. Packaging is a sort by PID and two new
tables, and does not care about codecs. That is also why it is MPEG-TS: fragmented MP4 would need a remux, and parameter sets before the first segment.

The box keeps no bytes. So it can believe that it holds a block which the cache has dropped, and then no node would send it. Pinning all
that it believes would cost up to 33 MB a viewer. Instead the gateway notes what the box has had, and on a miss makes it forget and jump.

## Where the viewer is

I first meant to save the box's own position. But a paused player goes on fetching until its buffer is full, and looks like one that plays. Only
afterwards do they differ: one that has left hangs up, and one that is paused goes quiet and stays. So the place steps back 60 s then.
CMCD removes the guess; hls.js with it was saved within a second.

I expected VLC to obey `EXT-X-START`, since its parser knows the tag. It started at 0: it compares the offset with a duration that a master
playlist does not have. FFmpeg 5.1 ignores the tag too. Trimming their playlists by default would shift every time that they seek to, so it is a parameter.

## CPU

All run, on loopback, with one film of 5.6 Mbit/s and viewers within a minute of each other. The 32 virtual cores had a load of 20 to 40 from other
work, so single figures move by a fifth. nginx with every request a hit had 1,536 there.

| Step | Viewers | Viewers a core |
|---|---|---|
| 16 threads for boxes and 16 for connections, woken for each event | 500 | 256 to 367 |
| Four and four, which let work gather for 4 ms | 1,000 | 713 |
| A box skips reassembly and decryption of a block that the cache has | 1,500 | 882 |
| The same with one thread for boxes; with one for connections; with one of each | 1,000 | 988; 1,173; 1,469 |
| A queue for each connection thread, with no strands. Dropped | 1,500 | 912, and 171 refused |
| The gateway confined to one core | 2,000 | 1,556, with 577 refused and no stall |

I had guessed that copies would dominate. At first over a third of the time went on waking threads. A thread that is nearly idle costs more for each viewer than a full
one, so the gateway is cheapest when it is busiest. I blamed the shared queue for that, wrongly: separate queues gained nothing, and refused sooner, because
no thread could help another.

What remains is a third for the TCP send and an eighth for the UDP receive. `sendfile` from shared memory would save the copy and its pages, about a
fifth by the profile; it is not tried. A viewer whom nobody is near costs its own decryption and packaging on top.

## Refusing in time

Lateness shows only when viewers already suffer, and CPU time misses a neighbor's load. The kernel counts both the time that a thread runs and the time that it waits
to, and their sum reaches 1 exactly when it is full. Newcomers are refused at 0.8.
