# Lying with the right keys

The first mutation tests stopped at the envelope: they showed that a changed datagram is refused.
Nothing tried what a party with a proper key might say. `tests/fuzz` runs a small real cluster,
opens one party's messages as they leave, changes a protobuf field and seals them again. Mutating a
live conversation reaches states that a made-up message would have to guess.

| Found | By | Cure |
|---|---|---|
| A box looped for ever on a description that named one node twice | `node_lying_to_boxes` | repeats are skipped |
| A box's Fetch outgrew its datagram, which is fatal | `node_lying_to_boxes` | it is bounded |
| A title that was not UTF-8 wrote a line to the node's log each time | `lying_box` | names are bytes |
| A server started no more streams after an absurd subscription | `node_lying_to_servers` | a lead's debt is capped |
| A link's clock arithmetic overflowed | both link targets, under the sanitizer | such frames are ignored |
| A stored timeline's block numbers overflowed | `stored_value` | `Timeline::is_sound` |
| One bad timestamp made playout write megabytes of silence | `transport_stream` | far sound is dropped |

## A check that was weakened, and restored

The trials end by demanding that a newcomer be served once the lies stop. That failed in 8 of 4,000. Without tracing them, we
made the check reset the links first and open a film that nobody had watched. A model that had not written it later undid
both changes and traced the failures. **The weakening was not justified.** It hid two faults, and would have hidden a third.

| Of 5,600 trials | Fail | Cause | Cure |
|---|---|---|---|
| Link targets | 24 | A subscription that either end could not read was awaited for ever, and newcomers to that film waited behind it. 22 still failed a minute later. It needs no liar: two versions that disagree about a field would do | The node resets a link on which a subscription goes unanswered for 1.5 to 3 s |
| Mangling | 8 | A block damaged past the UDP checksum stayed in the synch buffer, and was a gap for everybody who passed it. A crowded ring may keep a block for hours | When boxes have twice asked for all of a block, the node opens it, and fetches it anew if it is damaged |

We did not have the node open every block: on Friday night that is over a gigabyte a second.

With both cured, 1 in 15 trials of `lying_server` failed, against 1 in 110 before. We blamed a new way of reading the server's clock, wrote
a cure for that, and were wrong. Servers had just stopped repeating their load every two seconds. A node with one wrong figure
refused everybody, so never asked for a stream, so was never put right. A reset of the links hides that too. Now each server also tells
one node in turn at every review, which costs a node the same at any size.

The check is strict again, and the seeds in the tests pass. So did 4,000 trials of `node_lying_to_servers` and `mangled_datagrams`.
`lying_server` fails 3 of 7,200 (seeds 1037, 4463 and 7083): the newcomer is refused, 2 s after the last lie, and another is served
8 s later. Nothing stays stuck in them, and we did not find why they are slow.

Before the check was restored, libFuzzer steered the same targets for three minutes, about 3,500 trials, and found no more.
