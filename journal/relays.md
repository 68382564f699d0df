# Multicast through relays

**Problem.** The machines that we can rent route no multicast. A sender must still send a shared packet
once, a member must get one copy, no one machine's failure may stop it, and node logic must not know.

## Where it sits

The first overlay was a `wire::Network` wrapper around one endpoint. It was rewritten before it was
committed, on reading the UDP path: a box host has thousands of endpoints, so a wrapper for each would
have drawn a copy for each box; it would have turned trains into single datagrams above the meter that
counts the server streams; and the boxes' emulated lines would have struck its control messages.

It now sits under the ports, in `io::Udp`, in place of the one socket for each group. A train leaves
from its block as before, with a 24-byte prefix as one more `iovec` for each datagram.

## Losing a relay

Considered, on paper only:

| Way | Why not |
|---|---|
| Send through two relays | Twice the traffic, and members get two copies |
| Hash over the relays that each process believes alive | Senders and members must agree, and every member must probe fast: 1,000 hosts by 13 relays |
| A relay on every machine, in a tree | A box host's failure would cut off other boxes |

Instead members always listen at a group's first two relays, and only senders probe fast, and only the
relays that they are using. A sender that wrongly gives up on a primary costs nothing, so its patience
can be short: 130 ms, under the 160 ms after which boxes begin to doubt their access node.

The price is twice the memberships, and that a member alone cut from a primary is not helped. It falls
back on asking for the film by unicast.

Memberships go as numbered changes, one report in flight, since a lost join would otherwise be silence
until a refresh. A relay that does not know the report before says so, and gets everything again.

## Measured

- 13 relays of 2 cores carried Friday's 70,000 viewers at 60 kbit/s with no overflow in the three whose
  logs were read. Each of the two that ran throughout took in 3.8 million datagrams in 12 minutes and sent
  9.2 million.
- A relay's power was cut under 40 viewers at 6 Mbit/s, and under 70,000 at 60 kbit/s. No viewer stalled.
  Of two later cuts under 300 viewers at 6 Mbit/s, on nearly full links, one cost a viewer a stall of 0.4 s.
- With 919 box hosts in place of 46, the busiest of 22 relays took 0.14 of a core.

A relay forwards datagram by datagram, with no `UDP_SEGMENT`. At 1.1 Gbit/s that took 0.7 of a core, and its machine's tunnel was nearly full as well.
