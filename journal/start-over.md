# Start-over: titles that grow, and recording them

Most of an operator's replay is of live television, and kvod could serve only finished files. [The manual](../docs/recording.md) says what it does now.
This page says why, and [what is left](#what-is-left).

## The edge is a date

The first plan made `Extent::end` a frame or a `Phase`, and gave `last`, `clamp`, `length` and `blocks` the time as an argument. That would have touched every user of a timeline.
And a `Phase` is in one node's steady clock, so it cannot be stored or sent.

A programme is bounded, so its end is known when it is ordered. The extent keeps that end, and gains only `live_since`: the date at which frame 0 was on the air.
Every size that is worked out from the length is right from the start. A stream that would reach the end does reach it, by keeping pace with the feed.
So the policy needed no new idea: the viewers at the edge are one more group with one phase.

One rule remains: **nobody asks for a block before it is stored.** The box holds itself to the edge. Its access node holds it there again, as a box's clock may be wrong.
A server that is asked early waits for the block, and does not call it lost. A fill of a box's buffer stops at the edge too.

| A box at the edge is behind by | Seconds |
|---|---|
| The block, which must end before it can be cut | 0.5 |
| Cutting and storing it, with time for the standby to step in | 1.25 |
| The box's lead, for repair and failover | 2.25 |

`extend` and `stop` do move the end. The box learns the new one from its node's status, the policy resizes the film, and a sender's schedule only ever grows.

## No key and nonce seal two contents

A block's nonce is its name. Ingest is safe because each edition has a fresh key and one writer. A recorder may be paused and come back, and its twin may have cut the same block from other packets.

| Considered | Why not |
|---|---|
| A lease in the store for each run of blocks | A holder that dies leaves names that it may have sealed, and nobody may fill them. That loses frames |
| A compare-and-swap in the store for each block | The same hole, one block long. And the store's elections would stall every viewer at the edge |
| Recorders send drafts, and servers seal the winner | Servers would need the titles' keys, and a second format |

So the two questions were taken apart.

- **Secrecy needs no agreement.** Each sealing draws 16 random bytes, and uses the key `HMAC(title's key, salt)`. The salt follows the tag. Two drafts of a block share a nonce, but never a key.
  It costs one HMAC a block, and only for live editions. Boxes of 3.0.0 cannot open these blocks, and are refused with a reason.
- **One content for each name needs agreement,** since a box mends a block from whichever server has it. Each block is one round of Paxos among three servers, whose log is the recording itself.
  A chunk is shown only when it is known to be chosen, that is, synced on two.

There is no leader, no lease and no failure detector. `Turn` staggers the recorders: the last writer goes first, and one that lacks some of the feed goes last. A wrong guess costs time, and never safety.
A server that lacks more than eight blocks neither votes nor serves, so an empty disk cannot undo a choice.
`agreement_test.cpp` drives the real logs and proposals through seeded restarts, pauses, losses and cuts.

## Either recorder can cut any block

Each chunk carries a cursor: where in the feed's clock the next block begins. A recorder reads the chosen cursor and goes on from there, so the two may alternate at every block.
No encoder lives longer than a block. Sound is encoded on a fixed grid of samples, from a little before the block, so the joins are not heard.

Wraps, jumps, dropouts and bursts are all one rule, in `cut/layout.cpp`: a picture goes where its clock says, unless that disagrees with its arrival.
Since each block is wrapped by itself, its continuity counters begin at 0. The gateway rounds each stream up to 16 packets, and HLS players see no break.

## It becomes a film by a new edition

At the end a recorder reads the chunks back, and publishes them as ingest would. Editions already carry places and bookmarks over, and already let a viewer finish the old one.
So flash, backups, scrubbing and old boxes need know nothing of chunks. It costs a second copy for 12 hours.

## Five minutes, with every kind of viewer

`tests/long_feed.py` sends 300 s by multicast, across a wrap of the clock, to four boxes, the page and hls.js. The writing recorder, the busiest server, the busiest access node and the store's leader are each killed, and later each paused for 6 s.
It was run on eight cores that compilers were using too.

| Pictures | Result |
|---|---|
| Kept, first run | **Failed.** For 16 s both recorders were late, as some 40 more compilers ran. Boxes stalled, with no gap, and the one at the edge went from 4.1 s behind to 6.0 s. The check itself also forbade a scan to begin at the key frame before the picture |
| Kept, second run | All 7,500 frames in the export, in step with their sound. No stall, gap or wrong frame. The box at the edge was 4.00 to 4.06 s behind |
| Encoded, from interlaced MPEG-2 | The same, and 4.12 s behind |

start-over.toml meets its targets in simulation on seeds 1 to 3. On real processes the three were run at once on eight cores, and all **missed** them. Each took only 1.7 cores on average, but
in the storms, controls took 5 to 13 s at p99, with 69 to 135 stalls and up to 74 frames in gaps. The streams were as simulated.

## Wrong guesses

- FFmpeg asks its source again after an end of file. A reader that reported a silence only once therefore waited a second time, with a picture in hand. The silence now lasts until it has been passed on.
- A recorder first did each step in turn, and fell behind 1080i by a quarter of a second each second, on less than one core. It now decodes the next block and encodes the sound while it encodes the pictures.
  With a faster preset for HD, and one request fewer for the writer, it stays within a second.
- The encoder was expected to be the whole cost of a small feed. A quarter of it is one TLS handshake for each request to a server.

## What is left

Not yet checked:

- start-over.toml on real processes, with cores of its own.
- Why frames were once lost when the recorders were killed 6 s apart on a starved machine, with no look at `kvod status`. A second run lost none.
- The recorder and the `Learner` under ThreadSanitizer, and a disk that really fills during a recording.

Not built:

- Reordering and FEC for RTP; 5.1 sound; subtitles; deinterlacing at the field rate; endless channels, for which `Extent::first` must move.
- Keeping a connection to each server. Recorders also share the film service's 16 threads with refills.
- A way on when two of a recording's three disks are lost, or when the store is rebuilt with no backup of its order. The chunks are then never made into a film.
- `kvod drain` and `kvod doctor` have no checks of their own for recorders.
