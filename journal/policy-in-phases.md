# A policy made of lines

## The problem

One piece of code must decide admission, splits and merges for the daemons, for the packet simulator, and for a planner
that covers five hours of 70,000 viewers in two minutes. That is 2.6 billion blocks, so the policy cannot be told about
blocks. It must also hold reservations, since a playing viewer may never lose its stream to another's control.

## Options

| Option | Why it lost or won |
|---|---|
| Pull each block by its deadline, and let streams emerge | The simplest, and the best at sharing (see [merge-rule.md](merge-rule.md)). But nothing is reserved, so isolation would be luck, and the planner would have 45 ns a block. Modelled only. |
| Observe the transport each tick, and plan each title afresh | On paper 1.3 billion viewer visits for one-second ticks. Not built. |
| Lines of constant phase, with a wake-up where two meet | Built. |

Everything plays at normal speed, so position minus time is constant. A stream, the head of a ring and a viewer are each a
start and a phase. Nothing happens until a line starts, stops or meets another, and those times are one subtraction.

## What followed from it

- **No catching up.** The first sketch filled a box by sending at double speed. That needs a third kind of line and a
  reservation for the extra rate. A second stream that starts further ahead does the same with no new idea: it is
  Split-and-Merge again, one hop down. Only the first 2 s of lead is a burst.
- **A stream belongs to nobody.** Its phase is the greatest that any subscriber needs. When the leader leaves, that one
  `max` makes it wait for the next rider, and there is no handover.
- **Policy is believed, transport mends.** Policy never hears what really arrived. A block that it counts on and that is
  missing is fetched like any loss. So server failover is only "subscribe again where the head should be".
- **The planner agreed at once.** On friday-small the first comparison gave 691 streams planned and 695 simulated. A later
  run on real processes gave 705.

## What went wrong

- The first version dropped a viewer's place in the buffer on every control, so a rewind of 20 s patched the whole offset
  again. A *claim*, a mark that keeps the film ahead, now outlives pauses and rewinds.
- A wake-up time that went to nanoseconds and back could come out one unit early, and a node then spun. `to_time` now
  rounds until the way back is no earlier.
- After a server died, each subscriber of a stream opened its own successor, so a failure took more reservations
  than the dead server had held. A unit test showed it. They now all ask the same holder for the old phase, and it keeps that phase for half a second.
