# Shorter datagrams

**The problem.** Play stopped after 6 s on a path of 1,460 bytes, which some clouds and tunnels have. Assets store their datagrams ready cut, at 1,448 bytes.

| Option | Why not |
|---|---|
| Let IP fragment | `UDP_SEGMENT` refuses to, and such paths often drop in silence |
| A size for each path | Blocks are named by content, and any copy must fill any hole. A multicast has one size anyway |
| 1,432 bytes | Leaves no room for a relay's header, and the clouds with this MTU are where relays are needed |
| **1,408 bytes for all** | Chosen. By arithmetic it is 2.9% more packets |

New assets are cut so. A block of version 1 is cut anew as it is read, at the cost of one copy, which was not timed. The seal covers no header, so this needs no key.

**What I did not expect.** Half a second at 6 Mbit/s went from 253 packets to 261, just over two parity groups of 128. With three groups, quieting 250 riders at
1% loss took 6.7% parity where the test allows 6%, and at 30% loss they asked 7.8 times a block where it allows 3 (simulated). The code's 256 rows are now
split 132 to 124, so a group holds as much film as before, and both tests pass unchanged.
