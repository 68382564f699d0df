# Repair that came twice

All figures are simulated.

## The problem

Full access nodes stalled their viewers on lossy lines, with no fault. We had blamed [a lease for repair with no spare beside it](bug-full-nodes-and-small-servers-are-late.md), and had thought that only more headroom would cure it.

The usage of evening 940139 says otherwise. Its node sends 36 streams of repair for 172 of film. Lines that lose 9% need 17, and 23 are leased. Its lines have a round trip of 52 ms.

A box guesses 20 ms until it has measured, and asks again 5 ms after that. Its measure rises by a sixteenth for each late answer, since the ask may have been lost, and halves for each early one.
The answer to a repeated ask can pass for an early answer to the next. So on a long line the measure stayed short, and the node answered each ask.

## Options

| | Stalls in 940139 | Streams of repair | Feedback a second | Otherwise |
|---|---|---|---|---|
| Before | 1,996 | 36 | 1,880 | |
| Time only a block's first answer (Karn's rule) | 1,190 | 35 | 1,842 | The measure still rises too slowly |
| That, and the first measure replaces the guess | 0 | 22 | 190 | A lost ask or a busy line is then taken for a long path. The longest skip on a slow line took 1,213 ms |
| That, with a gain of an eighth both ways | 1 | 19 | 175 | Not taken further |
| That, and the node ignores asks that cross a block for 70 ms, not 40 | 0 | 22 | 193 | No gain |
| **Only a second answer raises the measure, to the whole wait** | 0 | Not read | 190 | That skip takes 1,041 ms |

A second answer proves that no ask was lost, so the last option needs no guess. It raises the measure to at most four times the first guess, since a node that was held up answers twice too.

## Seeds that turned

Some pinned seeds came to fail, each on a promise of time, and others came to pass. Fresh seeds, 101 to 132, say whether that is chance.

| Scenario | Pinned seeds that came to fail | Of 32, fail before | After |
|---|---|---|---|
| `box-starts-on-a-narrow-node`, which is evening 850991 | 850991, 1 and 3 | 13 | 11 |
| Evening 890132 | Its own | 4 | 3 |
| `lone-node-heals-late` | 4, while 1 and 12 came to pass | 7 | 10 |
| Overload 24 | Its own | 9 | 2 |

`wiped-lone-server` failed on 3 of its first 40 seeds, and now on 4, and on 3 of the next 60.
Overload 24 had been pinned as a cured bug. Its fresh seeds show an open one: all three servers can stay at the limit of their processors for 40 s, while boxes flee from node to node.

Later changes turned seeds again. Overload 24 passes once more, while 8 of its 32 fresh seeds fail, so the 2 above was probably luck. Seed 7 of `wiped-lone-server` came to fail, and the same 3 of the next 60 still do.
Seed 7 of overload 26 failed with d0282e1f, which was taken out for that reason. None of 32 fresh seeds fails with it, so it is not the cause: each saturated server in turn sheds all its streams, and saturates the other two.
