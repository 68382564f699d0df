# A token that is a key

## The problem

Any access node must adopt a session from one message, with no store. A neighbor on the same cable
hears every datagram, and the node's answer carries the title's key. A node handles about 15,000
messages a second on the thread that also paces film.

## Options

Only the last was built. The others were set aside on paper.

- **A bearer token in each message.** The neighbor copies it, and is that subscriber.
- **DTLS, or a handshake under a public key.** Billing could then keep its signing key to itself. But
  a node that dies sends 4,375 boxes to the others at once, each with a handshake, just when those
  nodes are busiest. And the simulator would have to control a TLS library's clock and randomness.
- **The token's HMAC as the key of an AEAD, with only the claim sent.** The node works the key out
  again. The price is that nodes can mint tokens, and that there is no forward secrecy.

## Replays

A window of counters stops a replay only while the node remembers it, and a node must forget boxes.
Timestamps would mend that, but would make play depend on clocks agreeing. Instead the cookie, which
was needed anyway to prove the box's address, carries the node's own time of issue. It can open a
window for 10 s, and a window is kept for 60 s after its last use.

That is not quite enough. A box that returns after its window has gone opens a new one, and an old
recording with an old cookie would fall inside it. So each window also refuses cookies older than
those that could have opened it. `RefusesAReplayNowLaterElsewhereAndAfterARestart` has that case.

## Cost

A loop over 4,375 channels with 80-byte messages, three runs on a heavily loaded machine, in CPU time:

| | Microseconds |
|---|---|
| Open a message and seal its answer | 1.9 to 2.6 |
| Open a stranger's message and challenge it | 2.1 to 3.0 |

That is 3 to 4% of a core at 15,000 a second, and about 13 ms to challenge a whole neighborhood.
Since a challenge costs hardly more than a message, there is no cheaper first stage for strangers.

## What we got wrong

The gateway first let one subscriber have eight players, as if a subscriber were a household. But a
node holds one session for each subscriber. Three boxes with one number, on two nodes, took the
session from each other with their tickets, and one had nine gaps in 25 s. The gateway now stops the
older player, and the manual says that a number stands for one screen.
