# Planning in turns

## The problem

`plan` must take five hours of Friday through the production policy in two minutes. The first version had one event queue
and took 33 s for 400 simulated seconds, on a busy machine.

## What was tried

| Step | Result |
|---|---|
| Count the events | 135,000 controls had made 7.4 million pieces of news and 4.8 million looks at a ring: each change of a stream went to 16 nodes, and most streams were patches that lived for seconds |
| Hold news for 250 ms, and never announce a patch under 60 s | A node's messages fell from about 1,100 a second to under 500. Announcing short patches had also cost streams, since a viewer who follows one cannot follow a lasting stream |
| Profile | Flat: cache misses everywhere, no function over 7% |
| Split by title | Titles meet only in the budgets, but those are what is being planned. Rejected |
| Split by node, in turns of 125 ms, with OpenMP | Nine tenths of the time went to spinning at barriers, because other programs had the cores |
| The same with TBB | Kept |

At first it missed: 147 s on sixteen threads of a nearly idle machine, and 260 s on a busy one. Later a fresh machine took
99 s, and 142 s when its host was contended. That is no gain of ours, since `89f1479` took 98 s there. Halving the
messages saved only 8% of the CPU, and later checks spent it. [Ten times Friday](ten-fridays.md) has its own entry.

## A million homes

million-homes was said to take 23 minutes on under two cores, and we expected to find one thread doing most of the work. Timing each node's turn by its thread's own clock showed otherwise:

| Processor seconds, without the baselines | In all | On the critical path |
|---|---|---|
| The viewers, and what else runs on one thread | 85 | 85 |
| Access nodes | 562 | 28 |
| Servers | 189 | 42 |

So the old design allowed about 155 s on enough free cores. But its threads meet 57,600 times, and on a busy machine each meeting waits for one that has lost its core. There we too saw 1.3 cores in use, and 12 to 16 minutes.

| Option | Outcome |
|---|---|
| Threads take nodes one by one, and not in fixed shares | Kept. Hubs differ in size by two, and lie in order of size |
| The servers' turn runs while the viewers act | Kept. It takes up to 42 s off the critical path. Viewers see a server's load of one turn earlier, and none of the printed figures changed |
| A crowd for each hub, side by side | Not built. It would save under 45 s more, and the queues at the servers and the rule against jumping them span hubs |
| Cutting waste | The profile is flat. Regrouping is 47%, and that is the production policy. No function of the plan's own has 2% |

With both, the whole command took **157 s on 16 cores** of its own, and 1,320 processor seconds. The two were not timed apart, and the old program was never timed on free cores, so most of the difference from 23 minutes is probably the machine.

## What a turn costs in truth

A server's answer reaches a node up to 125 ms late, where the wire takes 2 ms. Streams are held that much longer, about
0.1% of the total. A control that needed one exchange is charged a real round trip. One that needed several is charged the
whole wait, so planned latency errs high when servers are full. The result does not depend on the number of threads, and a
test says so.

The packet path is not in `plan` at all. Its parity, repair and latency are formulas. On friday-small the planned control
p99 is 147 ms, against 184 ms simulated and 178 ms run, so that figure errs low by about a fifth.
