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

Before the check was restored, libFuzzer steered the same targets for three minutes, about 3,500 trials, and found no more.

## The last three failures were a lost message

`lying_server` still failed 3 of 7,200 trials (seeds 1037, 4463 and 7083): a newcomer was refused 2 s after the last lie. It looked like
slowness, since another was served later. A trace showed that each node held an absurd load, and that the server's next true one **never
arrived, on a link that stayed up**. The liar had given a frame a segment number that the server had not yet used. The node kept it, and
dropped the true segment of that number as a repeat. Any message could have been lost so.

Doubting a load that exceeds its capacity might have passed those seeds, and would have left the loss. The link now resets when its ends are
out of step (bd1cc68):

| What an end sees | What would have followed |
|---|---|
| An acknowledgement of a segment that it has not sent | The true one is dropped |
| A hole that has held up later segments for 1 s | A false segment waits for its turn; or a lost one was falsely acknowledged, and nothing more arrives |

If the true segment is sent within a round trip of the false one's turn, neither end can tell. 30,000 trials of `lying_server` then passed.

## A hundred times the seeds

`make test` tries one batch of seeds. A hundred fresh batches of every target take under ten minutes on four cores, and found two more faults:

| Found | How often | Cure |
|---|---|---|
| A URL that ends in `?` or `&` aborted the gateway, before any token was checked. Boost.URL 1.81 asserts on an empty last parameter | 3 in 2,000,000 of `rtsp_request` | Such endings are cut off first (c96f49f) |
| A box said that it was 4 s further on, and its shared stream was hurried to suit it. That burst filled a bystander's line, ahead of the two blocks that the bystander needed next, and it stalled for 29 ms | 1 in 15,000 of `lying_box` (seed 160119) | A correction never hurries a stream that others ride; that box gets its own (0546e63) |

The first cure for the URL was itself wrong. It handed the trimmed query to Boost's parser for queries, which in 1.81 reads on to the next NUL. Unit tests and
fuzzing passed, since their strings end there. The browser's tests did not, and we had not run them before it landed.

We thought of allowing a small hurry, for a box whose clock is fast. A liar could take many small steps, so there is none. The next 230 batches all passed.

## A start that had no allowance

Reading the sessions' code showed what the fuzzing had not. A box's controls were rationed, but beginning a session was not, and a session that
shows a picture ranks as a failover, which never waits for a lead. In a test, one box changed its session number every 10 ms for 3 s, and a
bystander's seek was not granted within 200 ms. A subscriber's sessions now have an allowance like its controls (ab90669). It is a second
one, so that a box that is looking for a node loses none of its controls. No honest box met it in 100 seeds of the swarm.
