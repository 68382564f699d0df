# What broke on the way to a hundred machines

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

The cure has not been tried at this size: twice no machines could be had, and then the time was up.

### The same records, read again

Probing boxes were only part of it. The nodes' figures for the second episode show two more loops:

- In its first second, the servers sent about 87 more small datagrams on each of their 640 links. That is close to
  what a link sent in 150 ms once a heartbeat was overdue: a probe every 5 ms and eight segments again every 20 ms. Forty
  servers could so put 24,000 signed datagrams a second into a node that was already late.
- The servers' repair rose from 63 streams to about 2,700, and their repair requests from 330 a second to 3,900.

Since `2051b8b` an overdue link resends one segment, and a late node asks for less. Since `f1ce20f` a box that has its lead
waits longer before it probes. None of this has been tried at this size.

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

## 1,000 machines: not run

That step costs over 500 core-hours, and was to follow only a hundred that held.

After 1.0.0 we meant to climb all three steps again. Seven requests in 100 minutes, each for 10 or 13 machines, got
none. So the links have still not been filled, and the hundred has still not held.
