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

We first demanded that a newcomer be served as soon as the lies stopped. That failed in 8 of 4,000
trials of the link and mangling targets, and we did not trace each. The check now resets the links
first and opens a film that nobody has watched, and all of those seeds pass. So two limits remain.
A link whose ends have been told different things is not promised to mend without a reset. And a
node cannot open blocks, so one that is damaged on its way from a server, past the UDP checksum,
stays in the synch buffer until it is evicted. Boxes refuse it, so it costs film but shows nothing
wrong.

libFuzzer then steered the same targets for three minutes, about 3,500 trials, and found no more.
