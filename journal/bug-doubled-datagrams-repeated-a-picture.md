# Doubled datagrams repeated a picture

**Found by** a model, as a tester, on real processes. In H.264 with filler, by plain UDP, every datagram came twice, and one spoilt picture was shown twice.

**Causes.** We passed that feed's packets through `Continuity` alone, with each copy some datagrams late. It was far worse than the report.

1. Copies were judged packet by packet. Filler repeats by itself, so amid filler a part of a copy could fit the count by chance, and with it a picture's start.
2. A packet was remembered only from its first coming. After 256 others, filler was forgotten, and a copy of it was put into the midst of a picture's data as new.

**Fix.** `CopyFilter` first judges the whole datagram. One that has come before is a copy if no counter can have come round since, if it has a timestamp, or if it has data and breaks the count. A repeated packet is remembered afresh.

Of 650 pictures, with every datagram doubled:

| Datagrams late | Before: extra, spoilt | With the filter | With both |
|---|---|---|---|
| 0 | 6, 4 | 0, 0 | 0, 0 |
| 2 | 1, 10 | 0, 7 | 0, 0 |
| 5 | 23, 18 | 0, 8 | 0, 0 |
| 11 | 71, 75 | 0, 8 | 0, 0 |

With datagrams lost instead, every spoilt picture was still marked.

**Wrong at first.** A doubtful datagram of filler moved the filter's count, and true ones after it were dropped.

**Cost.** One more hash of each datagram. A copy of filler alone that is two or more datagrams late still cannot be told from a loss. That marked about a tenth of these pictures, whose groups are then encoded, though they are whole.

**Tests.** `CopyFilter.*`.
