# More copies for a blockbuster

## The problem

Every title had three copies. On Friday night that is plenty, since the busier a film is the better it shares. We asked whether
any title could need more, and made a workload for it: 12 servers of 100 streams, four access nodes with 600 s of buffer, boxes
of 4 s, and 500 viewers spread over one two-hour film, with six controls an hour. The busiest server is killed for 300 s.

`plan` refused 506 sessions and kept a control waiting for 255 s, while nine servers sent nothing. It said that the promises held,
but it checks only two. `simulate`, on a shorter version, broke `resume` 25 times and `isolation` 2,392 times, with one failure.

So there were two faults, and the one that we had not looked for was the worse.

## Room for a failure

A server kept 1/*n* of its budget free, as if a dead server's load spread over all *n* − 1 others. A title's spreads over its other
holders alone. Now a server keeps the larger of that room and its busiest title's streams over (copies − 1), taking the other holders to be as
busy as itself. It needs no message. The simulation then keeps every promise with three copies, by refusing more viewers.

Counting, for each peer, all the titles shared with it would be exact. We did not build that: a stream whose next holder is full tries the
other, which evens out ordinary titles. Two blockbusters on the very same three servers would still be kept too little room.

## More copies

| Copies | Refused | Longest control | Busiest minute, streams |
|---|---|---|---|
| 3, with the old room | 506 | 255 s | 221 |
| 3 | 4,924 | 236 s | 184 |
| 4 | 433 | 99 s | 221 |
| 5 | 0 | 0.2 s | 222 |

These are planned, and a refused viewer tries again every 5 s.

The operator sets the number. Having the servers raise it was not built: a two-hour film is 5.4 GB and takes two minutes to
copy, so demand would be seen too late, while a premiere is known weeks ahead. Something would also have to lower it again.

Holders are the first servers in the title's rendezvous order, so a higher number adds servers and moves nothing. The catalog has two
numbers, those in use and those under way. With one, nodes would have asked the emptiest servers first, which are just those that lack the
film, and been turned away. Both are zero for a title with three copies, so its bytes in the store are as they were, and an
older program reads any title as having three.

Both the second number and the refusal to follow demand were later given up: see [servers-say-what-they-have.md](servers-say-what-they-have.md).
