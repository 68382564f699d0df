# Ten Fridays

## The problem

At ten times the size (700,000 viewers, 60,000 titles, 400 servers, 160 access nodes) the plan must show at most 250,000
streams, and no node's messages or bookkeeping may more than double. The first try did not finish in 150 minutes of CPU.
All figures here are planned, at 6 Mbit/s.

We blamed a linear search, which was 27% of the profile. It was only the place where the messages landed.

## What was found, in order

To see one thing at a time we planned single titles, or classes of equally popular ones, on 16 or 160 nodes at a fixed
price of 430 s a stream.

| Cause | Cure | Evidence |
|---|---|---|
| A node heard of every stream of every title that it showed | It watches only the bands of phase near its viewers. Servers leave out small changes of count and load (`b5356b5`) | Friday: 327 messages a second a node became 173, for 0.2% more streams |
| On a busy film, viewers hopped for ever | A crowd does not leave for a much smaller stream (`b5356b5`) | One title with 16,000 viewers: 1,149 streams and 372 messages became 671 and 70. Friday: 0.3% fewer streams |
| Every resume was announced, and then withdrawn when it merged | A new stream is announced after 0.75 s (`d3a246b`) | The same title: 70 messages became 45, for 5% more streams |
| The top title needs 2,180 reservations, and its three servers have 2,180 in all | A film that would take more than one server's streams is held whole at each node (`d3a246b`) | It also made 438 messages a second at every node |

The hopping was the surprise. A log of one title's news showed streams ten seconds apart, each losing its foremost
subscribers to the next, stepping back, and so coming within reach of those behind. A box has room for 42 s, so every such
merge looked free. Yet no stream ever ended.

## What else was tried

| Option | Result |
|---|---|
| Against hopping: move only if the stream's hindmost subscriber can reach too | 0.0906 streams a viewer (memory included) became 0.0639 on a title of 8,000. Counting subscribers gave 0.0576, and needs no new field |
| Against hopping: charge each merge for its longer patches | 0.0786 there, and nothing on Friday |
| Stay put at a margin of 4, 2 or 0 subscribers, not 8 | On titles of 400: 49 messages became 37, 35 and 32, for 4%, 6% and 10% more cost |
| A least reach, and later splits, for very busy films | 121 messages became 57 at best, in a film a quarter as long. Not enough, and three more constants |
| Count a lone viewer as one, and not as one on every node | Within noise, or up to 4% worse |
| Share a busy title only within circles of nodes | Not built. From the class figures it would bring messages under double, and take about 46,000 more streams |

## The result, and the miss

RESULT

## Wrong guesses

- *The merge rule's constants had 3% in them.* At a fixed price, a shorter reach and a stricter test gained that much in
  nearly every class. On Friday they lost 1%: the price rose from 425 to 700 s and undid them. We had only renamed the price.
- *Fewer messages would make `plan` much faster.* Half the messages saved 8% of its CPU.
- *Less talk is harmless.* Three things had leaned on it. Clock drift was checked only when a message came, which a test
  caught. A node that believed a wrong load refused everyone, so never asked, so was never put right. And a tie between
  two streams was looked at again only because other news kept waking the ring: without that, 4 of 36 simulated crowds kept
  two streams for 14 s. None of 96 does now (`d3f72ea`).
