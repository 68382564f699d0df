# What broke on the way to a thousand machines

All on rented virtual machines (AMD EPYC, 4 GiB a core) with a 1,500-byte MTU, no multicast, and tunnels that
use the machines' own cores. Their speed varies by up to a factor of two. Each step is one run.

## Thirteen machines: a real film

`scenarios/real-links.toml`: 40 boxes, one real film at 6 Mbit/s, and 1% loss and a 16 ms round trip on the real
links to the boxes. The power was cut to a server, an access node, a relay, a store member and then all three
members; three clocks were set an hour wrong for 20 s; a server was replaced by an empty machine.

No promise broke and nobody stalled. The new server had refilled 6.5 s after it started. The longest save took
7.4 s, with the whole store off for 6 s. The 40 boxes did not fill the links: we did not look for that limit.

What broke was around the service: the bundle had no `nft`, and `merge` wanted the store, which the machine
that merges could not reach. The first box host now brings the run's facts back instead.

## One machine: friday-thin did not hold

The 32-core machine was never quiet. Given priority, the run was clean up to 25,000 viewers, on 18 cores. Then
all 16 access nodes stopped for 3 s at once, while the servers ran on. We suspect the kernel's one lock for
multicast joins, held up by a starved process, but did not catch it. With no spare core the cluster had not
recovered 140 s later.

A last try, with the cure for probing below, was clean up to 33,000 viewers on 24 cores: access nodes 7.8, box
hosts 6.8, servers 6.6 and the store 3. Other work had the rest, and when none was idle it collapsed as before and
was stopped. So that cure does not save a machine that is out of CPU, and 70,000 viewers may not fit on this one.
They did in the end: see [seventy thousand on one machine](seventy-thousand-on-one-machine.md).

## 104 machines: the box hosts choked

friday-thin, with 16 access nodes of 4 cores and 32 box hosts of 2. From outside, the power was cut to a relay and
to an access node, a server was paused, and a store member, the leader when last asked, was cut off.

26 box hosts saw no stall, three saw at most three, and three saw thousands. Neighbors shared a host, so the
dead node's 4,375 boxes were all on two hosts, whose links could not carry their requests to move. One of them
never recovered. Real boxes each have a line, so this was the test's fault: seats are now dealt in blocks of 150.

The third host fell behind during the storm, and its access node's datagrams rose from 30,000 to 70,000 a second
for ten seconds. It was the first sight of the next fault, and we ran again without mending it.

## 118 machines: a late node is made later

The same, with 46 box hosts. The storm and the access node's failure now broke no promise,
and most targets were met: 69,995 viewers on 25,260 server streams, controls 205 ms at p99, 76 stalls. But
`isolation` broke 173 times and `refusal` 3, all in two episodes:

- At 270 s, with no fault, the access node on the machine that lost most time to its neighbors ran out of CPU.
- At 653 s, as the paused server woke, every access node's boxes missed its beacon together. We do not know why;
  the same fault in the run before left no trace. Eleven nodes were well again in a second or two. Five were not.

Both lasted ten seconds or more for the same reason. A box that misses three beacons asks its node whether it is
there. When the node is merely late, all its boxes ask at once, and again 160 ms later: about 25,000 more
requests a second for a thread that was at 70%. It is a feedback implosion, of liveness rather than of repair.

A box now allows three times the silence for 10 s after a false alarm. In a unit test with a beacon every 400 ms,
that cuts its requests in 8 s from 41 to at most 10. The same 598 of 600 swarm seeds pass before and after.
Thin clusters also get one send and one receive worker, which was not measured by itself.

### The same records, read again

Probing boxes were only part of it. The nodes' figures for the second episode show two more loops:

- In its first second, the servers sent about 87 more small datagrams on each of their 640 links. That is close to
  what a link sent in 150 ms once a heartbeat was overdue: a probe every 5 ms and eight segments again every 20 ms. Forty
  servers could so put 24,000 signed datagrams a second into a node that was already late.
- The servers' repair rose from 63 streams to about 2,700, and their repair requests from 330 a second to 3,900.

Since `2051b8b` an overdue link resends one segment, and a late node asks for less. Since `f1ce20f` a box that has its lead
waits longer before it probes.

We still do not know what began the episode. The woken server is not the flood that we first suspected: it sent 76
datagrams in that second, and no film. No relay overflowed. Both ends of the links sent more at once, which suggests
that the network itself stood still for a moment.

## One machine in place of thirteen

When no machines could be had, the thirteen were made as network namespaces on four cores, with a token bucket on each
access node's link and no loss. This says nothing of real links. The film was a noisy test pattern at nearly 6 Mbit/s.

| Link | `access_streams` | Offered | Result |
|---|---|---|---|
| 200 Mbit/s | 600 | Up to 200 boxes | The links were full at about 55 boxes. The rest were admitted all the same, and `isolation` broke 13,844 times |
| 300 Mbit/s | 45 | 100 boxes | 34 admitted, the rest refused, no stall. Each node used a third of its link, as it keeps room for the other's failure |

So a budget above the link's speed is the operator's easiest way to break every viewer at once, and nothing had said so.
The deployment guide now does, and `kvod doctor` compares the two. A node still does not notice by itself.

The store's power cuts were also made on one machine: see [store-rejoin.md](store-rejoin.md#power-cuts).

## The second climb

Ten requests for machines in a row got none. The next, for three, was granted, and we grew that cluster step by step. Every step ran
the nodes of `78e294e`, and `docs/figures.md` at `0885cc2` has the results.

### First, 118 namespaces

While we waited we wrote `tests/many_machines.py`, which follows the deployment guide with a namespace for each machine. friday-thin kept every
promise in it, on 24 cores. One target was missed: a save took 3.5 s, against 3. The slow saves that we sampled came when the store's leader was cut off, and the store
shared its cores with everything else. It also showed that `lay-out` lacked the longer naps that `run` gives a thin cluster.

### Thirteen machines: the links, filled

The film was five minutes of a noisy test pattern with sound, transcoded by `kvod ingest`. We expected a link to carry 0.4 Gbit/s, and so about 130 boxes in all. A ramp to 360 was clean, because one short film is shared so well. A ramp
to 1,500 had its first stalls at about 550 boxes, as the relays reached 1 Gbit/s each. Twenty seconds later the access nodes' tunnels were full at
1.7 Gbit/s, and the service collapsed: `isolation` broke 43,084 times, `silence` 84 and `refusal` 51. The budgets were far above the links, on
purpose. A node still does not notice that by itself, and we did not find a cheap way to tell a full link from bad lines.

### Thirteen machines: saves that were acknowledged and dropped

With 300 boxes and every kind of fault, nobody stalled, and five resumes were wrong. We first thought of the power cuts. But a separate writer had lost
none of 238,696 keys, and the first wrong resume came before any store member was cut. The frames were not the viewers' own earlier saves either.

They were left from the two ramps, as we had kept the store. A simulated box drew its session number from the scenario's seed, so it drew
the same one again. The store took its recall for a repeat and kept the epoch, with the old run's sequence in it. Each new save had a lower
number, and so was acknowledged as already outranked.

Real boxes draw from the kernel, so it was tempting to call this the test's fault. But a cheap box with little entropy at boot would do just
the same, and lose saves in silence. So there are two cures (`8e5911c`): a recall tells the box the highest stored sequence, and it numbers on from there;
and simulated boxes on a real cluster draw fresh numbers. A crowd played twice on one machine had 29 wrong resumes before, and none after.
No test had ever played twice on one store, and the demo's second crowd had a seed of its own.

We repeated the faults on thirteen other machines with a fresh store, and no answer was wrong. One of these access nodes had a worse link. As the audience arrived,
before it was shared, that node sent up to 1 Gbit/s, half of it repair, and about a quarter of all that was sent to the boxes never arrived.
That broke `isolation` 35 times, and healed once the viewers had merged. We had sized the audience by the first set's links.

### 118 machines

Twice friday-thin had no stall at all, and met every target. The first run had no faults only because we were late in making them, which cost 55
core-hours. So the damped loops hold, or what began the old episodes did not recur; two runs cannot tell which.

The store had four cores a member this time. Its busiest machine used 1.7 to 2.2 of them, so the two that the manual advised would have been full.

About 4,300 newcomers were refused late in the ramp, before the measured period, and got in later. The namespaces refused about as many, so it is not the machines.

### 1,000 machines

Nothing broke. We had feared the relays, since 76 boxes on a host share fewer copies than 1,500 do, and used 22. An access node's machine rose from 1.7
to 2.1 cores, and the node itself hardly at all. This network closes a path that has been idle for half a minute, and takes up to seconds to open it, which a cable plant does not.
So each box host sent each access node one byte every 8 s, and the reverse, as did the other roles. Failover without that was not tried.

The run is weaker than the 118's in two ways:

- Getting the machines took 16 minutes, which we paid for, so we cut the run to 570 s. That keeps the whole audience and the storm.
- At this size a fault takes up to a minute to arrive. The server's pause shrank from 15 s to 5. The partition had not arrived when the run ended:
  the leader's traffic never fell. It is left out of the faults that the checker was given, and there was no money for another run.
