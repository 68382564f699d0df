# Three excuses fewer, and two new checks

The checker passed runs that a viewer would not have. All figures here are simulated.

## A viewer's own control

Anything within 2 s of a viewer's own effect was excused, so a storm could stall everybody who took part in it. With no excuse at all, a start on a line that loses
1% fails whenever a repair is lost too, which no neighbor caused. So the excuse is now only as large as its cause: 0.25 s and four round trips of stall, and no gap.

We first gave lossless lines nothing. An old scenario then failed on a stall of 35 ms: its viewer had pressed three times in 50 ms, and the first feed ended before the last began.
That is the viewer's own doing too, so a waiting command earns the same small allowance.

## A holder that was not sending

Any holder's failure excused every viewer of its films; on three servers, that is everybody. We could ask the access nodes whom they were fed by, but the checker should not trust the
system's account of itself. The emulated link sees every train, so it names the titles that it carried. They are kept only around a server's fault, or they would outweigh the history.
This also covers a server that passes on a title which it does not hold.

## An interruption

After 10 s of gap a box pauses itself and names no more gaps. If the outage was excused when it began, the box could stay dark for ever. The time interrupted is now judged as a gap is.
One of the 320 drawn scenarios in the tests failed on this alone: five boxes stayed dark for up to 11 s after their node was back.

## Sharing

| Option | Why not |
|---|---|
| Ask each node who rides which stream | It trusts the code under test |
| Count blocks that a node sends twice | It cannot tell a viewer who is merging from one who never will |
| **Bound the streams by the viewers' positions** | Chosen. It needs only the history |

The bound is loose on purpose, since a merge rule may have reasons that the checker does not know. It finds collapse, and leaves a few percent to the targets. On one-ahead, before
the cure, it said that a node sent 137 streams to viewers who need under 5.8. It waits for three windows in a row, because copying a film from spare capacity looks the same for a while.

## A control that waits beside free room

This one does take a node's word, for how much it could still book. That figure also mended an older rule. A wait was blamed on the access node only if that was sending 80% of its budget, but a
node in a hub of two is full at half. Its waits were put down to the servers, and any newcomer anywhere then seemed to have jumped the queue.

## Lies must be told often

Our first lying box rewrote its keep-alives, one in two seconds, and did no harm even to the old code. At 50 a second, false positions took 1,630 server streams for 31 viewers. A greedy
request for repair harmed nobody at 300 or 1,500 kbit/s, and broke isolation 426 times at 6,000. Each scenario in `tests/scenarios/hard` but `boxes-vanish` was seen to fail before its cure. That one
failed through a blocking socket, which a simulation does not have, so it checks only that the places are given to others.
