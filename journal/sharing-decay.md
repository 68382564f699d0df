# Sharing decay

## The problem

A control splits a viewer off. If merges fail, each control leaves one more stream behind, and sharing collapses. We wanted
to see that, and to see that the product does not do it. All figures are planned, on 7,000 viewers of 600 titles, for whom
one stream each is 6,700 and Friday's share of the buffer is 18,300 s a node.

## The curves

Server streams in one minute of every twenty.

| Case | 20 min | 40 | 60 | 80 | 100 | 120 |
|---|---|---|---|---|---|---|
| The product | 2,978 | 2,576 | 2,651 | 2,683 | 2,669 | 2,652 |
| A quarter of the buffer | 3,223 | 3,059 | 3,129 | 3,155 | 3,118 | 3,120 |
| A sixteenth | 3,559 | 3,465 | 3,500 | 3,552 | 3,492 | 3,521 |
| Merging switched off (a one-line patch) | 5,864 | 5,241 | 5,022 | 4,944 | 4,937 | 4,839 |
| A sixteenth, and boxes of 4 s | 4,446 | 4,461 | 4,533 | 4,542 | 4,517 | 4,509 |
| A sixtieth, and boxes of 4 s | 5,203 | 5,257 | 5,308 | 5,353 | 5,330 | 5,305 |
| 150 s a node, and boxes of 4 s | 5,739 | 5,891 | 5,926 | 5,973 | 5,968 | 5,926 |

Sharing does collapse, to 89% of a stream each, when there is no memory at either hop. But it collapses at once and then
stays level: there is no slope. With merging off, what sharing is left comes from viewers who happen to land in a ring or
on a stream that has yet to pass.

## Why it is level

- A failed merge is not final. A ring is looked at again when a stream appears ahead of it, and otherwise every quarter of
  the price, in seconds.
- The buffer cannot silt up with old, poor merges. Each node steers one price by how full it is, and a merge that has become
  dearer than one and a half times the reach is split again.

## A limit that this showed

With 150 s a node for 440 viewers and boxes of 44 s, policy's rings came to 213 s: film on its way to the boxes needs
room too. A real node never passes its budget, and would fetch that film twice. `plan` reports it as a broken budget, which
is the right advice. At 300 s it did not happen. Since `e178918` a node with under 0.9 s for each ring refuses newcomers, so
the last two rows, which are from before it, now show as refusals.
