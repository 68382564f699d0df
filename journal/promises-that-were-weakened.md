# Promises that 4.0.0 made weaker

A model compared the manuals of 3.0.0 and 4.0.0. For each promise that had shrunk, we either restore it or show what users gained. This is from the journal's earlier figures; nothing was run again for it.

## Restored

| Promise | Shown by |
|---|---|
| A busy node still repairs what a box has lost | `Hub.ABoxThatHasLostItsFilmIsSentItAgainByANodeThatIsBusyButPunctual` |
| Failover needs a second access node, and not one whose link from the core has room to spare. That link must be as wide in as out | `IntakeAsWideAsTheBudget.*`, and [one run on one machine](bug-node-keeps-no-account-of-its-intake.md). Separate machines have not been run again |

## Kept weaker, since users gained

| Change | The gain |
|---|---|
| A late node drops stale requests, takes no box from a peer that is only busy, and is waited for up to 3 s | With the old promises, a stop of 1 s left 6,000 viewers down for good. [With these](a-late-node-does-less.md), 16,000 recovered |
| A control that leaves a crowd waits its turn | [It had passed jumps that were 2 s older](one-reservation-for-each-session.md) |
| A node books up to 95% of its processor time, where it was 85% | [The old door let a pair admit 1,600 to 2,200 of 8,750 beside idle cores](booking-processor-time.md). A pair of 4.0.0 carries about 7,500 through a failure. The 95% was not measured apart from the counting of work that came with it |
| An upgrade stops all nodes together, whether or not the wire changes | [Older programs harmed a newer store](bug-old-programs-harm-a-new-store.md), so they are now shut out |
| Ingest needs twice the room in `$TMPDIR` | [The draft that lies there spares a second encoding](a-rate-for-each-title.md) |
| A refused box keeps quiet for as long as it is told | [Refused boxes that keep trying find every lull, and overfill the node](a-crowd-at-the-door.md) |
| A save is repeated at waits that double | [At most 11 sends in 10 s, for 25](a-place-for-each-screen.md), to a store that is behind already |
| FFmpeg resumes by RTSP only with `&start=saved` | [The guess that resumed it put a seek a minute late](rtsp-by-tcp.md#ffmpegs-clock) |
| A scan leaves out a picture that is over 1 s late | The scan keeps to its speed, which `order` promises |
| A film's peak may borrow 0.5 s | [Servers admit 165 viewers at a quarter of the rate](a-rate-for-each-title.md), where every title had cost a stream and 39 fitted |
| HEVC is kept, which the page and boxes of 3.0.0 cannot show | [4K and HDR survive ingest](hevc-and-hdr.md) |
| Play yields to other screens after a control has waited 10 s, where it was 2 | The yielding now lasts until the next key, and not for a minute. A busy node may hold a jump for over 2 s, and the viewer who sat through that would stop counting for the household for the rest of the film |
| In `kvod watch`, a pause acts on the last frame that was written, and not on the reader's | [Nothing can empty a pipe](a-place-for-each-screen.md), so the picture ran on past the pause, and that film was then shown twice |
| Up to six servers watch the store's members, and not all | With 40 servers the members are asked a seventh as often, [on the cores that Friday's saves need](friday-on-real-processes.md). That saving was not measured apart. A faulty member goes unnamed only if all of those servers are down |

## Neither, so far

- A lone node that is offered 20,000 keeps every promise, harm from overload lasts only seconds, and nobody waits for good. [The known issues](../docs/known-issues.md#capacity) have what is left of these.
