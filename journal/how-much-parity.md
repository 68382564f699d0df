# How much parity a shared stream sends

At 1% loss, nine boxes in ten lose some packet of each 254-packet block. On a crowded stream that must be mended before
they ask, for under 6% more traffic. By the binomial tail, 7 parity packets for each group of 127 leave about one ask a second
among 4,000 boxes and 6 leave seven.

Parity hides the loss that it mends, so the sender cannot measure loss; it sees only the asks that get through. We
considered having boxes report their loss, and did not build it: a rate says nothing of bursts, and asks are what we want to
limit. So the level follows the asks, as a price. An ask costs its packets and a twentieth of a block. When the asks of
20 blocks cost more than one more parity packet would, the level rises; after three calm rounds it falls by one. No rider
counts for more than a third of a step, so one bad line raises nothing. At 300 kbit/s a parity packet is 8% of a block,
and the same rule leaves small crowds with none.

Three mistakes, each found by tracing the level block by block or by the unit test:

| Mistake | Seen as | After the fix |
|---|---|---|
| Newcomers' asks about their private bursts were charged to the stream that they were joining | 250 boxes on one node: level 26, and 1.2 plant streams | 1.05 streams a node (c33aa4e) |
| A new stream began at 0, and policy moved whole crowds to new streams every few seconds | 400 boxes on 16 nodes: 97 asks a second | 2.4, starting from what crowds of that size last needed (851abbe) |
| Asks about the block that had just gone at the old level raised it again | 6.08% parity in the unit test | Under its limit of 6% |

These are from `kvod simulate scenarios/one-stream.toml` with fewer viewers. The same rule, untuned, on other losses:

| Plant | Boxes, nodes | Asks a second | Parity and repair | Gaps |
|---|---|---|---|---|
| 1% | 500, 2 | 0.3 | 5.5% | 0 |
| 1% in bursts of 8 | 500, 2 | 4.3 | 0.43 of 4.77 streams | 0 |
| 30% | 250, 1 | 209 | 170% | 0 |

At 30% the level stopped at its cap of half a block, and the rest was private repair. That [changed later](when-every-line-loses-a-third.md).
