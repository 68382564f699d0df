# Fetch-on-miss, and how it buried a slow node

Policy believes that film arrives on time, and transport fetches whatever does not. That one mechanism covers loss, a late
join, a failed server and an evicted block.

## Finding holes

A node holds 380,000 blocks, so scanning its rings for holes was ruled out on paper. A stream instead looks two blocks ahead. A
block that is absent while its ring holds a later one is lost, and is fetched. A block that is merely late is fetched only once
a rider has waited 120 ms. A server ignores an ask for a block that it already owes that node.

## The collapse

In simulation this was well behaved, because a simulated node is never slow. The first real run of one-neighborhood, on a
machine with a load of about 80, was not. At about 1,300 viewers the node's main thread fell behind and its sockets overflowed. It asked
for each missing block every 80 ms, of each holder in turn, and the answers overflowed the sockets too:

| Second | Viewers | Server streams |
|---|---|---|
| 10 | 873 | 1,056 |
| 15 | 1,318 | 4,911 |
| 20 | 1,484 | 5,024 |

Servers then ran at their whole budget, and the node lost its links and never recovered.

Asks now back off, and over a second they may total a quarter of the film that the node took in, plus 40 s (a627d19). A node
that takes in less asks for less. The same overload with 1,500 viewers drew at most 1,815 server streams. It still had
gaps: the limit stops the node from making things worse, and does not make it faster.

That run's profile showed a second, smaller loop. Repairs that waited for a block looked for it every 4 ms, and
look-ups were among the main thread's largest costs after copying. They now wait to be woken (7db1f88).

## Clocks

Policy takes a phase to hold for good. With a server whose clock is slow, its film comes later and later, and in the end the net
would fetch every block ahead of the stream. We saw this by reading, not in a run. The node now restates its feeds whenever its estimate of
the offset has moved by 30 ms; a test runs five minutes at 2,000 parts in a million with no fetch.

## Tried and dropped

To ease nearly full nodes we sent less parity with a start, and none when the budget was short. Of 2,000 swarm seeds 21 failed, against 19
without it, so it was not kept.
