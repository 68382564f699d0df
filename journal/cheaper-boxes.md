# Cheaper simulated boxes

**Problem.** At 6 Mbit/s a thousand simulated boxes took a whole core, which was more than their node. 20,000 did not fit one machine, and every measurement of a node was limited by them.

All figures are **run**, with 2,000 viewers of one-neighborhood or 6,000 at 60 kbit/s, on 8 cores of a virtual machine whose other 24 were compiling. Two runs of one program then differ by a tenth.
So where we could, we raced within one run: a throwaway build gave each box host other settings, and the hosts' loads are equal.

## The roofline

| For one block of 360 KB, in huge pages | µs |
|---|---|
| The kernel's copy, from cold memory | 14 |
| Into its place in a cold block: a train at a time; a packet at a time | 13; 28 |
| Decrypting, when it is in the cache | 25 |
| Comparing the pattern: 64 bytes at a time; 16 | 3; 16 |

That is 115 µs for a viewer-second. Its 16 trains and 2 asks add at least 60 in system calls. We measured about 1,000.

## What each change gained

We expected the work for each packet to be most of the rest. It was a tenth. The profile was flat, and small functions such as `Hub::home` took 2% each: one cache miss, at about 300 ns.
A box is touched some 40 times a second, and has left every cache in between.

| Change | 6 Mbit/s | 60 kbit/s | Known from |
|---|---|---|---|
| A train in one call (`wire::Packets`), and a pattern in four sums | 10% | Not measured | Two runs |
| Huge pages for the host's heap | 7.5% | 8% | One run's hosts |
| Prefetching the box, and its line, before its turn (`Footprint`) | 7% | 12% | One run's hosts |
| Naps of 2 ms for 1 | 10% | Friday's are 6 ms already | One run's hosts |
| Decrypting from the packets, with the next ones prefetched | 2.5% | | The profile; 38 µs for 50 in a loop |
| The pattern with AVX-512 | 1.6% | | The profile |
| Headers checked as a train is read, and not after the line's delay | 3% | | The profile |
| A heap of timers that does not write to the timers | None that we could see | None | The profile |

In all, in µs for each viewer-second, from single runs:

| | Before | Now | Only headers |
|---|---|---|---|
| 6 Mbit/s | 920 to 1,000 | 640 to 770 | 535 |
| 60 kbit/s, in the same run | 107 | 86 | |

Hosts of 660 boxes, a tenth of which checked every byte, took 365. The full check is still over three times its roofline. Three alternating pairs of runs were spoilt by the machine's other work, in which both programs refused half of their viewers or more.

No check is weaker. A test holds a train's reassembly to that of its packets one by one, and another flips a bit in each byte of the pattern.
The simulator still delivers single packets, through the same code, so no seed changed.

## What failed

- **The first prefetching gained nothing**, because GCC had deleted it. It takes a loop that only prefetches for one with no effect. `base/core/prefetch.h` has the cure.
- **Four sums of 16 bytes** hardly helped the pattern. We had guessed that it waited for its additions. Only wider registers helped.
- **Decrypting in chunks** of 2 to 16 packets, gathered first, was no faster than a call for each packet with a prefetch: 36 to 49 µs against 38.

## Boxes that check only headers

With `--verify`, the other boxes have a reassembler that counts packets and keeps none. It asks for repair and finishes a block exactly when a full one would.
That saves only a quarter, though a model had promised nine tenths. The model read each train's first header. To check *each* packet's header the whole train must be copied, since a read cannot skip bytes.
A socket filter could check them and cut the train short, but it runs on the sender's time, and would be charged to the node.

## What is left

Half of a header-only box is the kernel's: a socket for each box, and a call for each train. One socket for a host, with an address for each box, would read dozens of trains in a call.
But faults and streets are told by the host's address, so we did not try it. A box could also leave a block's trains in its socket until the last has come. Its answers would then be late, which the checks would rightly count.
