# Cutting real processes apart, without root

**Problem.** `kvod run` must cut one node from some or all of the others, one way or both, for UDP and for
etcd's TCP, as an ordinary user.

## The network

Three layouts were weighed, and only the last was built.

| Layout | For | Against |
|---|---|---|
| A namespace for each node, on a snooping bridge | Every cut is one nftables rule | The neighbor table's limit of 1,024 is shared by all namespaces and only root can raise it; Friday has thousands of pairs and groups |
| One loopback interface, cuts inside the daemons | Simplest | Cannot cut etcd, and tests our own code rather than the kernel |
| One loopback interface, an address for each node, nftables; a namespace for each store member | The kernel drops nearly everything | Multicast into one access node cannot be dropped for it alone, so it does that itself |

Store members need namespaces because etcd cannot be given a source address, and blocking only its ports
leaves the connections that it opened.

## What broke

- **A machine's ARP setting.** On a rented machine the store never came up. A new namespace inherits
  `arp_ignore` from the machine, and that one had it at 1. We first guessed that an address on each link
  would satisfy it (2a74369). It did not: requests crossed and nobody answered. The run now clears the
  setting in its own namespaces (b79fd98).
- **False overruns of a box's line.** Boxes were metered when their host got round to reading, so a host that
  was late saw two blocks at once, 9.6 streams. They are now metered by the kernel's time of arrival.
- **Three separate runs failed in the same 20 seconds**, twice. We blamed load and raised our priority, which
  changed nothing. `/proc/PID/schedstat` showed an access node at nice -10 that had run 37 s and waited 203 s:
  Linux shares the cores between sessions first, and `nice` counts only within one. Verdicts have been taken on
  quiet machines since, and the progress line tells when a box host runs late.

## Sleeping less

At 60 kbit/s a quarter of each process's time was going to sleep and waking up. A loop that has caught up now
lets work gather until a millisecond after it last woke. With one access node, eight servers and 4,375 viewers,
on 8 cores, one run each:

| Least period | Access | Servers | Box hosts | Control, median | p99 |
|---|---|---|---|---|---|
| none | 0.83 cores | 1.20 | 0.83 | 19.9 ms | 170 ms |
| **1 ms** | 0.46 | 0.83 | 0.51 | 24.0 ms | 179 ms |
| 2 ms | 0.41 | 0.73 | 0.47 | 30.6 ms | 187 ms |

The second millisecond buys an eighth of the CPU for more delay than the first, so it was not taken.
