# A fourth audit, and audits of the cures

All testers were models that had written none of the code, and worked on real processes. [The list of bugs](bugs.md) has a page for each find that was worked on, and
[the page of known issues](../docs/known-issues.md) those that are open.

## What was found

| Looked at | Finds |
|---|---|
| 2.0.0: the core under load; the clients; the operator's tools | 6, 17 and 22, beyond the 130 or so that were known |
| The cures for saves, blocks and erasure | 9 |
| The cures for the catalog and the store's members | 5 |
| The cures for the gateway | 6 |
| The cures for ingest and drains | 6 |
| The cures for capacity | 4 |

Every set of cures had holes, and several had made a new bug, though each had passed the scripts that first showed its bugs. The cures for these 30 were checked by their
scripts and tests only: no further tester has tried them.

Two finds wanted opposite things of a sidecar's labels. Curing the second broke the first, and a test was changed to agree. Only running the older script again caught that.

## The record of clients

An independent checker judged what real boxes and crowds sent and got, through 118 faults on eight seeds, before the last few cures. In 508 sessions, 353 resumes, 2,918 saves and
1.15 million frames there was no wrong frame, no lost place or bookmark and no crash. Four of the runs were short of processors, and had about 1,500 stalls and gaps between them, so
this says nothing of lateness. In one of those no save was acknowledged for 76 s, which [was probably this](bug-starved-store-does-not-serve.md).

## The storm

6,000 of 6,400 viewers rewind, and one of four access nodes is then killed, on real processes. Two runs on cores of their own had no gap and no long stall, and a control waited 1 s at most.
A third shared its eight cores with other clusters and collapsed, as did two on a machine with a load of 150 and more. Nodes that are short of processor time still fall together.

## Tests that were changed

Each changed test was read by a model that had not changed it, but for the last few. That turned up several that had become weaker, and they were mended: the audit let a scan undo the seek before it, a
test of GStreamer allowed broken pictures, and the reboots of one simulation had come to miss their moment. These are still looser than they could be:

- `kvod check` accepted a scan that begins at the picture though a seek was waiting. It [no longer does](audit-eased-tests.md).
- No draw of the swarm now reaches an overtaken save. The simulation `LateSaves` does.
- The test of hls.js runs it without its gap controller, since that sometimes skips 0.1 s by itself.

## The five tests that failed now and then

| Test | Cause | Since |
|---|---|---|
| A line's queue | [An ended group's last train](bug-line-one-packet-over.md) | 200,000 cases of 200,000 |
| Disks that all go | `status` passed for a moment | 40 runs of 40 |
| Each block is packaged once | The box opened at frame 0 before it jumped | 28 of 28 |
| hls.js outlives its node | The player's own nudge, which is not cured | 7 of 7 without it |
| GStreamer seeks | Film was sent after `PAUSE`. By UDP, what was sent before it still shows | 16 of 17 with those allowed, which are now an expected failure. One run by TCP had no picture after a pause, and that is unexplained |
