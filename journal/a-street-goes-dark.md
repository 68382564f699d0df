# A street goes dark

**The problem.** 120 boxes at 6 Mbit/s vanish, and the node has lost their ARP entries. Viewers in other streets lost 9 s of film (run, on 1.0.0).

Linux charges a UDP packet to its socket until the packet has left the machine. One for an unresolved neighbor waits in that neighbor's
queue, of 208 KiB, for the 3 s that ARP tries. A socket holds 8 MiB at best and 416 KiB on a stock kernel, so 40 such neighbors fill it, or two.
The send workers then blocked, with everybody's film behind them.

**Options.** Only the last was built. The others fail on the arithmetic above.

| Option | Why not |
|---|---|
| Send without waiting | The socket is just as full, so everybody's packets are dropped instead of delayed |
| A huge `SO_SNDBUF` | 4,200 boxes need 850 MiB, and only `CAP_NET_ADMIN` may ask for that. The package's units do not have it |
| A socket for each box | Exact, but a batch for many boxes becomes a system call for each |
| Stop sending to a silent box | The socket is full within a second, before silence means anything |
| **Swap a full socket for a new one** | Chosen |

A closed socket's packets stay where they wait, and the kernel bounds each of those queues by itself. So the socket's limit protected nothing, and
only tied the boxes' fates together. The new socket must have the same address, so it joins the port's `SO_REUSEPORT` group, whose filter never picks it.
In `HostTest.HostsThatHaveVanishedCostTheOthersNothing`, 27 MB go to 120 dead hosts and a live one loses nothing; `street-goes-dark` passes.

The price is that a send worker no longer waits for a slow link. The interface's queue drops instead, so those drops must be seen. Linux
reports them only with `IP_RECVERR`, which also makes each ICMP error fail the socket's *next* send, to whomever. Sockets that only send can bear
that: nobody polls them, and a failed send is tried again. This has been run on veth and loopback, and not on a real card at its limit.
