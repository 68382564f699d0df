# Film on its way in: a node's reading, a server's blocks, and flash

**Problem.** An access node's receive workers took 187 µs for each viewer-second, against a roofline of 88. Servers carried 1,630 viewers a core, against an aim of 2,500.
From flash, a node carried 0.8 of nginx's viewers. Figures are **run**, as in [cheaper boxes](cheaper-boxes.md): 2,000 viewers on 8 cores of a busy machine.

## Servers

| Change | Gain | Known from |
|---|---|---|
| Blocks in huge pages, taken before it serves | 12% | Four servers with and four without, in one run |
| Frames made 16 KB at a time, with AVX-512, and sealed straight into their packets | 5% | The profile |
| 32 titles checked for loss at each beat, and not all that are in use | 1%; about 6% at 60 kbit/s | The profile |
| A rested block's memory used again as it is | 2% | The profile |

Huge pages [had lost before](paying-for-pacing.md), because their first touch came while viewers arrived. `reserve_buffer` now takes it beforehand.
Sealing in place at first cost 3% *more*, while the pattern was still written 16 bytes at a time.

Eight servers had carried 1,720 to 1,770 viewers a core here. With the first three changes they carried 1,940. With [lanes](lanes.md) too they carried 2,210 in a disturbed run, and 2,660 in one where boxes lost almost nothing.
The aim is **not shown to be met**. Each has only 230 streams here, and so wakes for little. One server alone sent 3,420 streams to 3,945 viewers on 1.33 cores, which is 2,970 viewers a core, with every promise kept. Its head took 0.62 of that. We did not offer it 3,750 streams.
Two earlier tries stopped at 2,000, because we had given the access node only a second of buffer for each viewer.

A server's answer to an ask walks all of that node's streams of the title. With one server and one node that was 6% of it, and it grows with the square of a title's streams.

## The node's reading

The kernel's copy was 56% of the workers. It is faster from huge pages, which come as a few long pieces, so the servers' change was this side's largest gain too. A network card would not show it.
The pool's tree of free memory took 6.5%, since it lies within cold blocks, and reading each header 3.5%. Now a rested block goes to the next of its size, and a train's headers are only compared with its first.

The workers went from 187 to 210 µs a viewer-second to 150 with the servers' pages, and to 123 to 142 with the rest, or 109 at 3,900 viewers. The copy is now under half, and the remainder is waking and system calls.

We did not build the model's reader, which takes 32 trains a call into slabs with no peek. A block must lie in one piece to be lent, mended and written to flash.
From a slab that takes a second copy: 14 and 13 µs a block, against 20 for one copy into place. Seven peeks cost about the difference.

## Flash

Reading was 0.36 of the node's 1.5 cores. A third of that is threads that sleep twice for each block. The checksum ran at 13 GB/s, as xxHash's plain entry uses only SSE2; its dispatching one takes 13 µs a cold block for 28.
But most of the cost is not reading. With 33 titles most film goes by multicast, in trains of 8 packets, and loopback charges the node for handing each train to each box host: 0.79 cores of sending, against 0.5 for half as much film again by unicast.

With the faster checksum the node carried 1,340 viewers a core, and with lanes 1,520, each once on a busy machine. nginx has 1,790 on a quiet one, and was not run beside them. So the aim is **not met**.
We next sent [longer trains to a group](fewer-trains.md).

## Why Friday's nodes took in three times what was played

At 14,000 viewers of friday-thin they read 290,000 datagrams a second, where viewers played 88,000. We counted a second's packets by kind, with each group's members, at 5,800 viewers.
The capture lost 30%, for which these are corrected. Their sum is the nodes' own count, 96,000.

| Datagrams a second | |
|---|---|
| Film by multicast: 14,000 sent, each to five nodes | 70,000 |
| Film by unicast | 13,000 |
| Links; boxes; beacons | 6,000; 5,000; 2,000 |
| What viewers played | 36,000 |

So it is film, and the nodes keep it: their buffers grew by 52,000 packets a second. Our reading is that a node with room also takes the streams ahead of its viewers, so as to merge them into those.
In a whole Friday the buffers grew by 110,000 packets a second at 14,000 viewers, and were full after 300 s. We did not count the intake after that.
