# What a block, an erasure and a listener can reach

## A block that nodes have not heard

A node that is cut from the store cannot learn of a block, and to stop all its viewers would break the promise to those who were admitted. But `subscriber block` said "is blocked" all the same.
It now asks each access node.

| Option | Verdict |
|---|---|
| Fail if any node has not heard | One dead node would fail every block, though all hold: the boxes of a cut node check in with its peers |
| Fail if no node of some hub has heard, and otherwise only name the others | Chosen |

## Somebody who was forgotten, after the week

The store dropped the number after a week, so an older backup then brought the subscriber back. Now a tombstone stays: the date, under a keyed hash of the number.
It is stored as an order, so backups and the nodes' own copies carry it with no new code. A restore hashes each number that it finds, and erases those that match.

The first plan was to key the hash with the cluster key. But a hash cannot be made anew when that key changes, since the number is gone. So the key is random and lies in the tombstone.
That keeps the number out of listings and logs. It does not stop a reader of the store from trying every number.

## Sealing the claim

A neighbor can read each envelope's subscriber and rights. A box could seal them to a public key of the cluster, which costs a node one X25519 for each new channel.
The bar for building that was 5% of a storm's work. These were run once each, with 3.0.0 and one access node, on two cores:

| | The node's processor time | Sealing would add |
|---|---|---|
| `crypto_box_seal_open`, three runs of 10,000 | 43 to 51 µs; the present HMAC takes 1 to 2 | |
| 1,000 openings in 2 s, at 60 kbit/s | 0.6 ms each | 7% |
| 100 openings in 2 s, at 6 Mbit/s | 3.3 ms each, with its first film | 1.3% |

A storm of controls opens no channel, and would pay nothing. But the cost falls on the logic thread, in a storm of openings and in a failover, which are when that thread is the limit.
There it is over the bar, so this stays a stated limit. It is worth weighing again once envelopes are opened on other cores.
