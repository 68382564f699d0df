# A crowd at the door

## The problem

On 12 cores, Friday's ramp must refuse the excess and harm nobody. It refused the excess, but it interrupted three viewers, and controls waited up to 30 s.

All figures are run, once each, with `taskset -c 16-27 bench/friday KVOD ramp`. The machine's other cores were compiling, so two runs of one program differ by a tenth or more.

## A lull let in too many

A node's measure of its processors swings by more than the tenth that newcomers leave to controls, above all on shared cores. Some 50 refused boxes try each node in every second, so they found every lull.
One node that had had no room for controls for four seconds took 120 newcomers in the next three, a tenth of its audience. Whoever is let in stays, so the load settled at the measure's most hopeful moments.

| Option | Verdict |
|---|---|
| A measure that rises more slowly | It would also refuse a steep ramp that fits, since the measure grows with the load. Not built |
| A fixed rate of newcomers | One that a ramp needs is too fast at the limit. Not built |
| **While 250 or more wait, nobody for 2 s after a shortage, and then a number that grows with the square of the time** | Built. A node that has refused only a few is as before |

The first version let an audience double in 25 s. At 99,000 viewers that still let in 3% within four seconds, just before the collapse below. It now takes 50 s.

## A busy node left a starved box in its gap

Single viewers had gaps for 10 s on nodes that were under 100 ms late. We guessed that their new starts were waiting behind controls, but for most of that time nothing was waiting.
[A late node does not start a stalled box afresh](nobody-asks-for-late-film.md), as the film is in its queue. A node that was only busy did the same, though by our reading that film had been lost.

In d0282e1f the ride goes on only at a node that has been held up for 100 ms or more. And where controls wait for processor time, such a box goes ahead of them, as a picture that stands still does.
That commit [was taken out again](repair-that-came-twice.md#seeds-that-turned), as a pinned simulation failed with it.
Why the film was lost in the first place has not been traced. One viewer lost it at the same frame in two runs.

## Run

| | Viewers at the end | Interrupted | Stalls | Gap frames | Violations of `refusal` |
|---|---|---|---|---|---|
| `4d988bd9` | 26,363 | 3 | 330 | 5,159 | 287 |
| The first version of the door, and [some savings](where-fridays-cores-go.md) | 31,649 | 1 or more | 269 | 1,166 | 98 |

The door was not run apart from the savings.

## 110,000 viewers do not fit on 32 cores

saturday-thin was run once with the first version of the door, its storm at 355 s and its kill at 385 s. The host took a tenth of the processors' time away in the first 200 s, and newcomers were refused then too.

| Second | Viewers | Refusals | Stalls | Gap frames | The machine's idle time |
|---|---|---|---|---|---|
| 250 | 76,255 | 9,357 | 29 | 0 | 20% |
| 290 | 88,556 | 26,644 | 56 | 0 | 16% |
| 330 | 98,994 | 59,873 | 232 | 151 | 14% |
| 340 | 101,398 | 67,819 | 4,845 | 4,504 | 0 |
| 420 | 98,143 | 107,298 | 273,786 | 33 million | 1% |

**It collapsed before its storm, and did not recover.** The servers fell behind first. Nodes then fetched 3,000 overdue blocks a second, and the servers went from 3.5 cores to 5.4.
After 15 s the nodes' sockets overflowed, and starved boxes moved at 5,000 to 12,000 a second among nodes that were all as late.

The last seventh of this machine seems to be worth much less than the others. Our guess is that its cores share caches, or are pairs of threads.
Nothing takes a viewer's stream away, so a cluster that lacks time for those whom it has admitted stays down. The next step is to pause the newest viewers, with a notice, once a whole hub has been late for some seconds.
