# Lent pages come back by the kernel's word

**Problem.** Nodes sent long trains by `vmsplice`, which never says when the kernel has done with the pages. A freed block rested for 0.2 s, and a packet can wait 3 s for ARP. A model found that by reading.
`HostSendingTest.APacketThatWaitsForArpKeepsItsOwnFilm` tries it in a network namespace: a host gets its address after the block's memory has gone to another title. The film is sealed, so the harm is lost film, and not a wrong picture.

**Options.** All were **run** three times in a loop of 10,217 trains of 43 packets, from 600 MB of huge pages, on two cores of a busy virtual machine with Linux 7.3. Figures are medians, in µs of processor for each train.
The "card" is a veth whose far end discards. No real card was at hand.

| Way | Exact? | Loopback: sender + reader | Card: sender | Card, small pages |
|---|---|---|---|---|
| `vmsplice` and a rest | No | 6.6 + 10.4 | 5.7 | 7.1 |
| Copy | Yes | 17.1 + 5.9 | 11.3 | 11.7 |
| `vmsplice`, and fresh pages for each block (`MADV_DONTNEED`) | Yes | 36.3 + 10.6 | 34.4 | 34.1 |
| `MSG_ZEROCOPY`, with a look for notices at each train | Yes | 21.3 + 7.2 | **4.4** | **6.3** |

Two more were only thought through. A rest of 3 s is another guess, and keeps 3 s of every stream idle. `SIOCOUTQ` stops counting a packet once loopback, a veth or some drivers have taken it, though its pages are still in use.

**Rule.** A node with a network address lends by `MSG_ZEROCOPY`, and `NetworkLender` holds each block until the kernel gives its number back. That is exact, and cheaper than before.

- The kernel does not say whether a failed send took a number. So loans have a socket of their own. After a failure it lends no more, and is replaced once its loans are back. Trains are copied meanwhile, and for 1,000 messages.
- The kernel copies a loan that it delivers on this machine, as to a container, and more slowly than a plain send. It says so, and the lender then rests in the same way.

**What is left, and why.** A node whose address is in 127.0.0.0/8, as in `kvod up`, still uses `vmsplice`. So does `kvod run`, [which this rule had at first left out](fewer-cores-for-the-same-night.md). Its packets go straight to a socket, so none waits for ARP or a card.
But a reader that is over 0.2 s late may find other sealed film in its place, and must ask again. No call tells when a local reader has read. Copying would cost the sender 10.5 µs a train, which by [the count of trains](the-cost-of-bytes.md) is 130 µs on a viewer-second of 434.

**Wrong guess.** With sender and reader on one thread, copying seemed as cheap as lending (12.4 against 13.8), since the copy stays in that core's cache. Two cores showed the figures above.

## Two neighbors from the same reading

- **A refused `UDP_SEGMENT` was not remembered.** Before Linux 6.11 an interface with no checksum offload answers `EIO`. A thread now remembers that for each destination, and asks again after 100,000 messages. This kernel never refuses, so the test plants the refusal.
  `EINVAL` and `EMSGSIZE` still do not fall back. They mean an MTU that is too small, which `sends_refused` names, and fragments would hide it.
- **`UDP_GRO` can join a link's frame to a train of film.** The frame then went to a media lane, which had no timestamps, so the link meter took the node's own lateness for a queue. All of a node's lanes are now stamped.
  Giving film its stamp too let single packets overtake their blocks, and two tests failed, so only other datagrams keep it. Test: `UdpTest.ALinksFrameThatIsJoinedToATrainOfFilmKeepsItsTime`.
