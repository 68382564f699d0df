# The packet path: one socket a group, and lanes for unicast

An access node must take in about 18 Gbit/s and send 26, in blocks of 360 KB that arrive as bursts. Sending with
`UDP_SEGMENT` and receiving with `UDP_GRO` were given. Three things were open: how to hold thousands of
memberships, how to survive the bursts without root, and whether block memory needs a pool.

The figures are from throwaway programs over `src/io`, on loopback, one run each. The 32-core machine was busy with
builds (load 50 to 90), so the losses show how a design bears being descheduled, not its best.

## Memberships

A socket may join 20 groups. CPU time to send and read one datagram:

| Groups joined | 20 to a socket, bound to the wildcard | One socket each, bound to its group |
|---|---|---|
| 100 | 5.2 µs | 5.3 µs |
| 1,000 | 10.1 µs | 7.3 µs |
| 4,000 | 37.4 µs | 8.1 µs |

Packed sockets all share a port and an address, so the kernel asks each whether it wants the packet. A socket that is
bound to its group is found by hash, and has a buffer of its own. We chose that, and pay one descriptor a group.

## Bursts

(The lanes and the heap changed later: see [a neighborhood on three cores](a-neighborhood-on-three-cores.md).)

A stream with one subscriber goes by unicast, so much of a node's film comes to a single address. A stock kernel
grants a socket 212,992 bytes, which it doubles: about one block. `SO_RCVBUFFORCE` needs a capability that
`kvod up` and a user namespace lack.

So an access node opens 33 sockets on its one address with `SO_REUSEPORT`, and a seven-instruction socket filter picks
among them: control messages to the first, media to the others by title. The kernel's own choice, by sender, would have
left link messages to be lost behind the same server's film. Choosing by block would spread better, but would reorder one
title's blocks, which looks like loss. Packets lost at 2,000 blocks a second (5.8 Gbit/s, 256 titles):

| Buffer granted | One socket | 33 lanes |
|---|---|---|
| 212,992 (stock) | 21.0% | 2.1% |
| 4 MiB | 4.3% | 0.00% |

The cost stayed at about a quarter of a core. Without `UDP_GRO` it took a whole core and lost 7.3%. Each send worker
uses one lane too, so all send from the node's own port, and none can fill the socket that control messages leave by.

## Block memory

We expected each block to be mapped and faulted in afresh, as it is over malloc's 128 KiB threshold. That was mostly
wrong: glibc raises the threshold itself after the first free. Page faults a second, where a fresh mapping for each block
would make about 176,000:

| Blocks held | Default | `mallopt`: no mapping, no trimming |
|---|---|---|
| A few hundred | 699 | 0 |
| 3,000, still settling | 5,745 | 5,178 |

Three `mallopt` calls remove the churn, so there is no pool. What is left is the first touch of a growing heap.
(They went when [jemalloc came](seventy-thousand-on-one-machine.md#the-allocator).)
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` cut the last figure to 14, but that run lost 3.7% of its packets, and we did
not find out whether huge-page faults or the machine's load were the cause. It is not on.

## Emulated lines

Thousands of boxes share a loop, and each must lose its own datagrams of a train. A read is kept once, and each box
gets a 64-bit mask of it in one heap on one timer. The model draws the distance to the next loss, so it costs a draw for
each run of losses and not for each datagram. Shared loss is struck at the sender: receivers in different processes could only agree on
it by hashing the packet's name, and then a packet that was sent again would be lost again.
