# Lines and links that are a rate and a queue

## The problem

The emulated line allowed 8 streams over any 100 ms. That is a 600 KB buffer, and a node's link had no limit at all. A block left in a
millisecond and every test passed, while behind the kernel's `tbf` with 64 KB no picture showed. Nothing could model a node that answers
but serves badly.

## What we chose

One class, `line::Queue`, is the line to a box, a node's link and a narrowed link, in `simulate` and in `run`. It keeps the time at which it will be
empty. A train that fits costs one comparison; only one that overflows is walked packet by packet.

| Question | Options | Choice, and why |
|---|---|---|
| What is 64 KB? | Payload; IP packets; Ethernet frames | Frames, of 65,536 bytes, as `tbf` counts. It is the strictest reading that a real shaper has |
| Do control messages queue? | Free, as before; the same queue | The same queue. A narrow link is found by the delay of its beacons, so they must be delayed |
| One event for each packet, or each train? | | Each train, which arrives when its last packet does. A block is of no use until it is whole |
| When does a train enter a box's queue? | As it is sent; as it leaves the node's link | As it leaves. Otherwise a train that waits 10 ms in a narrowed link fills the box's queue in advance, and a whole train from a healthy peer is dropped |
| Grey faults in `run` | nftables and `tc`; in the node's process | In the process. On loopback the kernel sees a train as one packet of 60 KB, so `mtu` would drop all film and `lossy` whole trains. nftables still does lasting cuts, and TCP |

A host of a thousand boxes reads its sockets out of turn, so trains are told to a line out of order. A plain queue would then see a backlog from the future.
Ours remembers its last 32 to 64 trains and puts a late one in its place. Trains that had already passed are not dropped after the fact, so a late host is a little lenient.

In `run` a wait in a node's link of under 5 ms is skipped. The loop naps for about that long, so to hold a packet would bunch trains that the sender had spaced.

## What it cost, and showed

Simulated: friday-small cut to 400 viewers and 60 s, with the unpaced sender and deep queues, one run each on a loaded machine.

| | Old line | Rate and queue |
|---|---|---|
| CPU | 3.2 s | 2.7 s |
| Controls, median | 18 ms | 77 ms |
| Controls, p99 | 167 ms | 194 ms |

The old median was flattery: the first block takes time to cross a line of eight streams. With the queue at 64 KB, `tests/scenarios/hard/short-queue.toml`
dropped 1.9 million packets under the unpaced sender, and broke isolation 1,398 times.

The two drivers agree on grey-failures at a fifth of its viewers, with that sender: `narrow`, `mtu` and the flapping cut gave gaps in both, and `slow-disk` in neither.
The `lossy` node gave 5 gaps in `simulate` and none in `run`.

## Out of the daemons

Ports used to hold an optional line, and every daemon a test bench. Now a port takes a `wire::Inlet` and a daemon a `Harness`, and only the command that starts
a node knows who makes them. A node's streams are counted as they enter its link, since what a narrow link drops was still sent.
