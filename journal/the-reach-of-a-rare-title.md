# The reach of a rare title

**The problem.** million-homes planned 10% more server streams than a model of the same design, and its fullest synch buffer held 283,000 s of 366,000. A price that cannot spend its memory is up against some other bound. There were two.

- A node follows no stream from further than twice its *reach*, which it works out from the title's audience. It took that to be its own viewers times the nodes. But a node only thinks about a title because it has a viewer of it, so one viewer counted as 56, and the reach came out 7½ times too short. With flash, nearly all that is left for the servers is such titles. The planner, which sees every viewer, told them to follow, and they could not.
- No stream could be worth more than 3,600 s of buffer.

**The choice.** A lone viewer counts as one, and a stream may be worth 7,200 s.

All figures are planned mean server streams, on one seed. *Tail* is friday-flash without its top 1,000 titles, with each other title standing for five. *Tenth* is million-homes with each title standing for ten, and no crowds or faults. Each takes 90 s, where the full nights take 20 minutes.

| Change | Tail | Tenth |
|---|---|---|
| None | 1,405 | 3,917 |
| The audience is (viewers − 1) × nodes + 1 | 1,390 | 3,677 |
| That, and a worth of up to 7,200 s | 1,379 | 3,619 |
| Those, and leaders draw on held film from 0.6 of the reach, not 0.4 | 1,374 | 3,601 |

At full size the first alone took million-homes from 42,097 to 39,632, and its busiest minute from 44,185 to 41,647 (seed 7301).

## Which formula

These three have the worth of 7,200 s. Their tenth also filled in passing, which [cost it 2%](filling-in-passing.md#what-failed), so compare them only with each other.

| The first viewer counts once | Tail | Tenth |
|---|---|---|
| Always | 1,379 | 3,692 |
| **Only if it is alone** | 1,382 | 3,689 |
| Only while memory is cheap | 1,379 | 3,740 |

The first is the better statistics, and was built first. But it moves the reach of every crowd by a hair, and so turns every simulated history: an open bug then showed on two of its 32 seeds instead of one. The second gains as much, and leaves crowds as they were.
The third rested on a wrong guess, that a full buffer's price makes up for the error. It cannot, because the price is one number for all titles, and the error is only in the rare ones.

The full nights were planned with the first formula. friday-flash then took 7,110 in its busiest minute for 7,225 (seed 7301), and friday-night 22,037 for 22,010 (seed 1).
With the formula that landed, friday-flash planned 7,156 on seed 7302, and million-homes 40,202. In three sites, on seed 7301, million-homes planned 39,944. None refused anybody. friday-night was not planned again.

Fuller buffers leave less room for a failure. Of 40 fresh evenings of the swarm, from seed 7301000, all passed both before and after. That is too few to show a small change, and few of them have enough nodes or buffer for the reach to matter.

## What gained nothing

Each of these was tried on the tail, from 1,374, and stayed within 3 streams of it: following from 1.5 times the worth and 3 times the reach; a leader's 0.9; patches from 0.7 of the reach; followers that leave at 0.4 or 2 times the rate; a discount of 5% or 25% for the present leaders; holding more for a pause; and overbooking by half.
So Friday's tail has no more to give by tuning. The leaders' 0.6 was left out too, since 0.4% is not worth a change to every night without flash.
