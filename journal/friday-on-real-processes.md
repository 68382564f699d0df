# Friday on real processes again

**The problem.** Nobody had run friday-thin since 1.0.0. 3.0.0 fell at about 16,000 viewers and stayed down: a mean of 23,758 viewers, 2.6 million refusals and 17.9 million frames in gaps.
This page is about what each viewer costs. [A node that runs late](a-node-that-runs-late.md) is about overload that feeds itself. All figures are run, once each.

With all of it, the ramp carries 60,500 viewers with no gap, where 3.0.0 ended with 16,000 to 34,000. [The figures](../docs/figures.md) have those six runs.

## Accidents

Each gain is of a trial patch by itself, on 15 cores of a busy machine, at 4,000 viewers unless it says otherwise.

| Cause | Cure | Cores |
|---|---|---|
| Each save walked the catalog | Look only at what the store lists | Access logic 1.87 to 1.41 |
| Each server made a TLS client for every other every 2 s | Make it at first use | 1.59 to 0.14 |
| Joins spun on the loopback's lock | An interface for each node of a run | 1.80 to 0.15, at 14,000 |
| Each beat ranked the servers for each title | Remember the answer | Server logic 1.07 to 0.95 |

## The store

| Change | Gain |
|---|---|
| Transactions go by gRPC, past etcd's JSON gateway | 4.0 cores to 2.2, at 7,000 saves a second |
| A busy node waits up to 100 ms between batches, and etcd is held to four cores | Not measured apart. etcd took 3.7 cores at 57,000 viewers before, and 3.0 at 70,000 after, on different hosts |
| A node's probe of the store is a read, and six servers keep watch, not all | Not measured apart. Idle servers' other threads went from 0.30 cores to 0.13, on different hosts |

The aim of 2.6 cores is missed: members and guards take 3.3. So is the aim of 1.5 for the idle cluster, which takes 1.96: etcd 0.67, servers 0.54, access nodes 0.42, guards 0.23 and the boxes' hosts 0.10.
Over half of the guards' time is TLS, as each question is a new connection. Resuming TLS sessions was not tried.

## Four runs on 32 cores

Each offered 70,000 viewers, and then the storm and the faults, closer together than friday-thin has them.

| | Ramp | Result |
|---|---|---|
| With the accidents cured, and gRPC | 200 s | Refusals from 26,000 on. At 59,759 it collapsed, just after a profiler had run, and was still down 125 s later. The host took about 1.4 cores away |
| With the loop's fix and larger batches; admission by processors switched off | 340 s, as Friday's | 69,988 viewers on 21 cores; no gap, 16 stalls, 123 refusals; controls 167 ms at p99. The longest save took 6.1 s. Eight stalls broke `isolation` |
| With own saves first; admission on | 170 s | 29,590 refusals in the ramp, and then all 70,000 with no gap and 8 stalls. Two cuts of the store's leader held saves for 2.0 and 1.6 s, but the kill of a node for 5.3 s |
| With the box's repeats mended; two kills | 165 s | On a host that took time away: 93,354 refusals in the ramp, and then all 70,000 with no gap. The kills cost 85 and 0 stalls, and held saves for 3.1 and 1.5 s. A cut of the leader held them for 2.7 s |

The third run then stopped every process. After 1 s it was well within 8 s. **After 5 s it was not**: a third of all frames were gaps 27 s later.

### The loop read 32 sockets a turn

In the collapse, access nodes worked harder and sent half as much, and took multicast from all 40 servers for lost. A node has a socket for each of its groups, and read 32 in a turn, however long the turn was.
By our reading, film then lay unread, boxes asked for it, and their requests kept the turns long. Sockets that wait now get as much time as the rest of the last turn took.
No run had this change alone.

A wrong guess: we blamed the early refusals on the rule of admission. At Friday's own pace on a quiet host, the strain stays at 0.41, far under its limit. A ramp twice as steep does reach it.

### Saves after an outage

A node served the newest saves first and dropped any that had waited 500 ms, trusting the box to ask again soon. Boxes now back off, so a save that was dropped a few times waited 6 s.
Keeping every copy longer would triple the work, as boxes ask through peers too. So a node keeps only its own viewers' saves, with their repeats under one key, and serves the oldest first.

The third run left two more tails, which the fourth had cured. A box that had moved went on asking its peers, and now asks its new node at once.
And ten seconds after an outage saves took up to 3.8 s, probably because one slow answer lengthened every wait of the next save. It now lengthens only the first.

## The violations

| Promise | Cause | Now |
|---|---|---|
| `silence` | An opening, or a control after a pause or the film's end, has no clock by which to name a gap | The box says `waiting` after 1.5 s. The checker still counts an opening of over 5 s |
| `order` | A scan showed a picture over 1 s late. None was wrong | It is left out. A scan's last picture is still shown however late, and still counts |
| `budget` | Servers passed it by up to 1.9% in a second, only in a collapse or just after a stop. By our reading, film is charged when a turn begins and metered when it leaves, so a turn that is held up spills into the next second | Open |
| `isolation` | Up to 30 viewers, mostly of *other* nodes, stall for under a second, about 2 s after an access node is killed. Most had rewound in the storm. We guessed that their servers were saturated, but none ran for over a fifth of the time. The peers do run late. A simulation of the match alone, with unlimited processors, does not show it | Open |
