# Slow lines and short queues

## The problem

Every line was taken to carry 8 streams behind 64 KB. A film of 1.3 Mbit/s stalled on a line of 3, and queues of 32 KB dropped packets by the million.

## What we chose

| Question | Options | Choice, and why |
|---|---|---|
| The unit of a box's word | Streams; payload; whole frames | kbit/s and KB of whole frames. A box does not know the cluster's bit rate, and a modem or `tbf` counts frames. Payload would overdrive a line by 4.8% |
| Where a title is refused | At its description; at the first `Want` | The `Want`, which has the line already. A box whose picture is playing is never refused for it |
| A group's trains | Short for all; unicast for short queues; fit the narrowest member | The narrowest, for as long as the group lasts, since it flows on after a box has left. One box of 24 KB nearly triples its group's trains |
| The rate behind a short queue | The line's; less | Less. A timer's tick of film leaves at once, so 24 KB is paced to 44 Mbit/s at most |

## Who may share

At first a line of twice the title's rate heard one group. But after a jump that group may flow for 2 s more, which leaves 0.88 of normal speed for the start.
Simulated, `slow-lines`, three seeds:

| | Controls' p99 | Stalls | Plant streams |
|---|---|---|---|
| One group from twice the rate | 1,757 to 1,810 ms | 3 to 9 | 44.8 to 46.4 |
| **No group under 2.625 times** | 791 to 815 ms | 0 | 48.7 to 49.6 |

The price is that a crowd on such lines takes a stream each. Assuming that a left group stops at once would have passed this scenario, whose leaves are instant, and overrun real lines.
Moving the other riders to a fresh address at each leave was not built: a large crowd would never stop moving.

## The least line

Simulated: 60 viewers and 271 controls on one seed, with ordinary blocks and with the worst that `borrow_s = 0.5` allows.

| Line over title | Controls' p99 | Stalls that break `isolation` |
|---|---|---|
| 1.25 | 1.6 and 1.7 s | Two or three in each, of up to 1.1 s |
| **1.5** | 1.1 and 1.3 s | None, and one of 0.4 s |

We had guessed that 1.25 would do, since it carries the film and its repair. The stalls were of the *old* picture, which ran dry while the new one came.
The one that is left came of a second jump 0.5 s after the first had landed.

## More finds

- A line of 4 streams had 7 to 9 short stalls after starts, and one of 3 had none. Its start counted as brisk, so the box began on a forecast, and then joined two groups. Any line under the usual now waits for a cushion.
- A box that hears no multicast says so after 450 ms, and its node then started it afresh. On a slow line that threw away a lead that was still on its way: 174 flights to the peer, and 11,157 overruns.
  The restart now waits for the lead: 124 overruns, and no stall.
- The first `run` of seed 3 had 237 overruns, where 100 are allowed. Two boxes had taken their lines' own slowness for a starved node, and tried its peer. A box now allows for a block's time on its line.
- That was only half of it, as seed 4 then showed. After a skip of 3 s a box still asks for the rest of a block that it has passed. A start's film goes before such an ask, which in turn hid every later ask, so the new film had no repair until the start was over.
  Such asks now go last. In `HasItsNewFilmRepairedAfterASkipJustPastItsLead` the longest control fell from 2.8 s, with 17 stalls, to under 1.2 s.

## Left

- While a box tries a peer, two nodes send to its line, and the first does not know. We take that to be what overruns are left, since they come in bursts at one or two boxes. With a node killed and leaves of 2 s there were 229, and no stall.
- The same asks can hold up repair on a usual line whose start is slow because its node is full. The cure should serve there too, but was not tried.
- A node takes the line from a session's first `Want`, so a modem that retrains is followed only at the next opening or move.
