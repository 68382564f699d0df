# Booking processor time

## The problem

`ProcessorLimit` shut an access node's door by strain alone: at 48% with one peer, by the peaks of 0.4 s. It was wrong both ways.

| Fault | How we knew |
|---|---|
| It took all strain above 20% to grow with the viewers | A real loop ran 39% of the time with 930 viewers, 42% with 1,860 and 55% with 3,000. A pair admitted 1,600 to 2,200 of 8,750 (run) |
| It took a ramp's starts, and every hiccup, for lasting load | Friday's 70,000 met 41, 457 and 26,409 refusals in three runs |
| It counted viewers, so a crowd that split up took the time that was kept for a failure | `Overload.PeersHaveTimeForTheViewersOfANodeThatDiesAfterAStorm` |
| Its allowance rationed guests by the strain that their own landing made | Half of the guests stalled beside idle cores (run). `Overload.ANodeAdoptsAllOfItsOnlyPeersViewersWithinFiveSeconds` |

## What we built

Work is counted, in streams: each leased stream is one, each session a half, and a start's lease counts three times. The weights are from profiles: a viewer of a crowd took 33 µs a second where one
alone took 108, and an arrival or a rewind took as long as six seconds of play. Time is measured only to find a price. `ProcessorMeter` takes medians of three seconds, leaves out the
times when the node is late, and finds the overhead from the point at which the node had half of its present work.

That gives each node a second capacity, which it tells its peers. The hub's account puts the same tests to it as to the link. So a control that splits a crowd waits if the peers would lack the time,
and no crowd is refused for what it might do. A guest counts for its start too.

The allowance applies only while timers are late, and never to a guest's stream. The door shuts for lateness only after a second of it.

## What each part gained

Simulated, with a cost for each message and byte, on seeds 1 to 6. A cell has the seeds that pass, and their frames in gaps.

| Each row adds to the last | Five slow nodes, a storm and a pause | Three nodes, a crowd that splits, and a kill |
|---|---|---|
| Work in the hub's account; the allowance only when late | 2; 116 to 657 | 5; 0 to 349 |
| Controls' starts wait for time; a guest's start is counted for each viewer | 6; 49 to 502 | 2; 1 to 88 |
| The allowance spares a guest's stream | 6; 14 to 268 | 5; 0 to 63 |

On twelve seeds the last passes 11 and 8. In the four that fail, up to a handful of 333 guests resume late. Before, that test failed on its own seed. A pair admits 260 to 304 viewers, for 322, and none resumes late.

## What lost, and wrong guesses

| Tried | Result |
|---|---|
| Reserve a whole stream's time for each viewer of a crowd | Not built. It refuses a crowd at a third of what it can carry, for a storm that may never come |
| Pace guests' starts by counted work, as controls' are | 0 of 6, with 371 to 5,142 frames in gaps. A waiting box repeats its request, which costs more than its start |
| Five times the starts for a late node | Gaps of the five slow nodes rose tenfold |
| A third more room for a guest's start | Fewer stalls, 5% fewer viewers, and no more seeds passed |
| Strain as running plus waiting | Five real nodes on one core admitted 650 to 900 viewers, and two runs of three collapsed. Their core was 90% busy at a strain of 55%. Waiting beyond a quarter of the time now counts three times |

We had guessed that a measured slope would follow shared cores too. It cannot, since their strain bends upwards only when it is too late.
The idle share of the cores would say so directly, but it cannot tell a compiler at idle priority from a rival.

## Run

Once each, beside other work on the machine's other cores.

| | Viewers | Frames in gaps |
|---|---|---|
| tests/short_of_time.py, before | 678 | 0 |
| The same, on two seeds | 763 and 703 | 0 |
| `bench/friday rush --viewers 50000 --over 110` on 12 cores, of which it used 11.3 | 21,097 | 5 |
| `rush --viewers 40000 --over 100` on 8 cores, of which it used 7.5 | 12,983 | 1.2 million, in one overload that healed. It was not traced |

## Still open

- **Servers book no processor time.** The old door kept them safe by accident. With it open, seed 26 of the overload swarm left three servers saturated for good, until a late node stopped restarting film that it had queued. Seed 28 of that scenario still did so.
- **Controls that waited through a failure** can make the survivors late again as they are served, on about one seed in six. The guests who resumed late had [another cause](failing-over-as-a-crowd.md#guests-who-backed-off), which is cured.
- **A lull still lets a crowd in.** On one shared core, 593 viewers became 756 within five seconds.

## A saturated server that did not know it

Simulated: the scenario of the overload swarm's seed 26, on seeds 1 to 40. Six never settled. We had put that down to servers that book no time, and **that was wrong**: the three had time enough between them.
One came out of the slow spell with 260 streams, and stayed saturated beside a peer at 65%. Its timers were 43 ms late, and it sheds only from 50, though its links' frames lay unread for a second.
After 14 s its links were reset as stuck, and all its streams went to the others at once.

A server now counts unread frames as lag. All 40 seeds settle, with the last gap by 43 s.
Servers still book no time. A booked limit would refuse newcomers on any machine that others keep busy, and a real server of Friday takes under a tenth of a core.

## hub-of-two on quiet cores: the door is now too bold

Run once at `8682a436`, on 32 cores with nothing else at work. The old door had admitted about 2,200 of the 8,750. This one admitted 6,750, and the survivor of the kill collapsed.

| Second | Frames presented | In gaps | Feeds | Reads lost by the node | Pinned blocks evicted |
|---|---|---|---|---|---|
| 62, with both nodes | 164,000 | 0 | 7,500 | 0 | |
| 65, the kill | 156,000 | 11 | 7,000 | 16,900 | 1,840 |
| 68 | 47,700 | 37,300 | 9,300 | 53,200 | 2,970 |
| 74 | 26,900 | 136,000 | 15,700 | 58,400 | 2,080 |
| 83 | 55,600 | 55,100 | 14,100 | 6,000 | |

Each row is the mean of three seconds, by `bench/timeline`. The whole cluster took 13 cores, so the machine was not the limit.

The account books what a node sends, and its sessions. But the first things to give were on the way in: the socket buffers overflowed and the synch buffer evicted film that was still needed, and then the feeds doubled.
Neither intake nor the buffer is booked for a guest. That was a reading of the counters, and half of it was wrong: [the cause was the buffer](room-in-the-buffer-for-a-failure.md), and intake had time to spare.

## The door was in fact a little timid

With the buffer booked, and the door held open, the survivor's head ran for 0.55 with 8,750 viewers. The account wants 18,900 streams of work for that pair. The meter said 14,400 at the end of the ramp,
17,600 before the kill, and 22,000 after it (run, on 24 cores). Work gets dearer as a shared machine fills, so the line through the half-way point found no overhead, where there was about 0.15.

| Tried, in the commit "Let a pair fill the processor time that it really has" | Gain, by arithmetic on that trace |
|---|---|
| Take the overhead also from a line between an eighth and a half of the present work | 14,400 becomes 17,300 |
| Book no time for a guest's first lease of repair, which is only a bound | 18,900 becomes 18,300 |

With both, three slow simulated nodes had gaps ten seconds after a kill on the test's own seed, under two orders of sends, and had none without them. We did not find which was to blame.
The head then became cheaper, so the next commit takes both out. We guessed that the door would now open without them, and it did not.

## A landing is no measure

In a run of hub-of-two-storm beside other work, 3,000 controls queued for up to 7 s after the landing, while the head ran for 0.6 to 0.75. By our reading the meter had taken the landing's strain for lasting load, and a peak fades over 5 s.
It now leaves out a rush, as it leaves out the times when the node is late. That was not run apart.

The same run showed a pair overloaded from outside for 20 s, which then recovered by itself. It also showed a price of testing on one machine: the node that came back took 14 s and over 100 s of processor time
to touch its 24 GiB, and meanwhile the survivor lost film on its way in.

## On quiet cores, at bde40f17

docs/figures.md has three runs of each of the four large scenarios. The pair's failover held: under 0.5 s at p99, with no gap. But the door let in only 7,500 to 7,800 of 8,750, and storms' controls waited for 19 to 69 s at p99.
On that machine boxes and servers took about twice the processor time for each viewer that they took on ours, and the nodes a quarter more. We kept only the reports, so what follows are guesses.

- A node that has shut its door has only a tenth of its booked time left for controls, and a storm that splits a crowd needs more. Failed tries and repeated Wants then add strain, which the meter reads as a smaller capacity.
- The busiest thread may be a lane or a reader there, and waiting on shared cores counts as strain.
- The lone nodes' gaps came with no fault. Their buffers keep no room for guests, so a hiccup may overflow one that merges have filled.

The next step is one run of each on such a machine with each thread's time, the meter's capacity, and `bench/timeline`.
