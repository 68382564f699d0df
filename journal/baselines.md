# What to compare the headline with

## The problem

A count of server streams means little without what a cache or the textbook design would need for the same
viewers and memory. Five rivals had to be worked out for five hours of 70,000 viewers in well under a minute,
and none could be a straw man.

## What we chose

The audience script is walked once with every wish met at once, which gives each viewer's spells of unbroken
play. The LRU cache is then run through time, as its contents depend on the past. The others are judged at 300
instants. Every doubt goes to the rival: none pays for lead, parity, repair or failures.

Server streams on `friday-night`, mean of the fifth hour. The figures in brackets are from the flow model that
the design started with, which shares no code with this.

| Synch buffer for each node | 16 GiB | 128 GiB | 256 GiB |
|---|---|---|---|
| One stream a viewer | 66,546 (66,400) | 66,546 | 66,546 |
| LRU edge cache | 61,512 (62,200) | 47,981 (47,700) | 42,079 (42,200) |
| Interval caching, filled for free | 48,211 | 34,109 | 29,489 |
| Textbook Split-and-Merge | 43,052 | 34,681 | 34,365 |
| Ideal grouping | 35,002 (35,200) | 21,453 (21,600) | 17,046 (17,200) |
| Ideal grouping with box memory | 27,601 | 19,498 | 16,054 |

Each column takes about 10 s on eight threads, and under 200 MB.

## What we got wrong first

- **The textbook design got worse with more memory**: 36,073 streams at 128 GiB and 36,278 at 256 (commit
  0bffc6c). Every viewer patched onto the next service stream, even one that nobody else rode, so more room for
  rings only bought more useless patches. A viewer with nobody to share with now keeps a private stream. It
  still gains little beyond 128 GiB, as a longer interval means longer patches.
- **The ideal came out at 17,518**, far under the flow model. It prices a stream in seconds of memory, finds the
  cheapest grouping by dynamic programming, and searches for the price that spends all the memory. Any price
  gives a lower bound. Early in the evening memory is spare and the price climbs very high, and our test for
  stopping, an error measured in streams, is always met at such a price. It now stops on the memory spent, and a
  test compares it with trying every grouping of eleven viewers.
- **The LRU cache took 61 s at 16 GiB.** Its pieces were a tenth of the time that film stays in the cache, there
  half a second. Capping the work makes them 2.1 s, which takes 10 s and gives 61,512 rather than 62,305: 1.3% in
  the cache's favor.

## A rival that looks better than it is

On `friday-small` interval caching shows 813 streams against our 799. Judged at an instant, it never pays to
fill an interval, and those viewers use a control every two minutes; 191 of our streams are just that cost. We
left it so and labelled it, as charging fairly would need a full simulation of a design that we do not build.

## A fair cache

The fixed cache was not fair. kvod's boxes hold 40 s, its scans have tracks of their own, and it keeps film between viewers, and a cache could have all three. The fair cache does, and lacks only the multicast between nodes. It is still told the true popularity, and suffers no fault.

Judging it at an instant would fill its intervals for free, as above. So each film is played at 24 points for each node. A point comes from a server when a viewer lacks it, and is kept while another is within a reach of it, also through a pause, and also if that one then leaves.
Each node tries seven divisions of its synch buffer between such holds and fixed contents, and finds the reach that fills each.

| Planned, seed 7301, mean | LRU | Fixed | Fair | Fair over fixed | The same in a separate model, on seed 1 |
|---|---|---|---|---|---|
| friday-flash | 11,764 | 10,043 | 9,242 | 0.920 | 0.916 |
| million-homes | 84,081 | 47,496 | 46,477 | 0.979 | 0.977 |

A miss is spread over the film that its point stands for. As an impulse, chance would have added some 5% to the busiest minute.

`kvod plan` used to pass over `network.core.multicast = false`. It now tells each node that it hears no groups, as a real one would find. The less watched titles of friday-flash then take 1,936 streams for 1,379, and the fair cache 1,784: **sharing between nodes is kvod's whole lead.**
