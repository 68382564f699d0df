# The recorder that hears most writes

**Problem.** An independent test lost live feed in four ways, though a recorder had heard it.

| What happened | Result | Cause |
|---|---|---|
| After a dropout, the feed returned to the standby alone | Slate to the end | A block was flawed or whole. A slate and a nearly whole block ranked alike, so the last writer kept its turn |
| The recorders were restarted in turn, each once `status` passed | 0.5 to 2 s lost | A recorder was healthy before it had heard the blocks that were still to be stored |
| Sound was multiplexed 1.3 s behind its pictures | 12 of 22 s silent | Sound was awaited for 1 s, and its lack was no flaw |
| A PMT gave a PID another codec | Silence or slate to the end | FFmpeg 5.1 keeps a PID's first codec |

**The rule.** A recorder judges itself by how much of each block it could record: all, part or nothing, with sound counted. Packets that merely arrive prove nothing.

- `Turn` ranks by that measure. One that has less than the last writer had yields 0.9 s for each step, and one that has more does not wait for the writer.
- `feed_incomplete` is raised until a recorder that joins late has had the whole of a stored block, and again after 3 s with none. So any other cause of silence or slates is told too.
- Sound that is still coming is awaited for 2 s. With the standby's wait and the encoding, that is within the 3.5 s after which a box at the edge stalls.

The cost is that slates are stored 1.9 s after their end, where it was 1.4 s, and the first after up to 2.8 s. When a feed mends, both recorders may propose one block at once.

`CodecWatch` reads each PMT before FFmpeg does, and begins a new demultiplexer at the very packet.

| Considered, and not built | Why not |
|---|---|
| Turns in proportion to the frames heard | Each step must outlast an encoding, and a box's lead has room for only three |
| Voters that prefer the fuller chunk | They would have to wait for the second proposal at every flawed block, which is the same wait in another place |
| Reopening when FFmpeg shows a new `pmt_version` | It has read past the first key frame by then, and a restarted encoder uses the same version again |

**Left.** Two recorders that each have a part of a block rank alike. So if the feed itself lacks an audio track, a writer with damaged pictures keeps its turn.
While the recorders catch up after the servers were away, a writer of slates does not wait, and may keep its turn until it has caught up.
