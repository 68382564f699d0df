# When a box moves to another access node

Every move works one way: court a second node, and change over when it has taken the session. What took work was when to
move, and each rule below replaced one that a simulation showed to be wrong.

| First rule | What showed it wrong | Now |
|---|---|---|
| Move when no film has come for 0.8 s, retrying after 50 ms and doubling to 1.6 s | When the servers were the trouble, every box went round every node. Each move cost a server another 2 s start, so the overload kept itself going after the fault had healed: in seed 289, 17 viewers made 5 to 8 moves a second for five more seconds | Once, then not for 8 s, doubling. Failures in 1,000 seeds fell from 36 to 29, in a step that also let a scan's play skip the lead debt |
| 0.8 s of starvation | A box with 5 s in hand notices only 1.2 s before it runs dry, which left too little for the move (seed 1188, a 35 ms stall) | 0.65 s, still longer than a server's failover |
| Give up a silent node after five probes | With bursts of 8 lost packets, 500 boxes on one stream left healthy nodes 117 times in 50 s. Between blocks a line carries only beacons, so 8 packets last 400 ms | 13 probes unless film is short or a command waits. A block comes within that time and ends any burst. 300 boxes then made 5 moves in the same 50 s |
| Confirm a node's groups once | The node holds film back until it hears that. Its repeats counted as answers, so one lost datagram cost a second (seeds 553 and 621) | A status that nothing asked for is answered |

Liveness counts unanswered tries, not time. A box whose own process was late would otherwise see a silent node, and a
whole host of boxes would move at once.

We had guessed that the small stalls after failovers were a lack of capacity, and tried to cure them in policy. The lost
confirmation was the larger cause: the commit that fixed it and two smaller faults of the box, together with fixes to the
sender that arrived in the same pull, took failures in 1,000 seeds from 29 to 14.

The rules for fleeing have since been replaced: see [leaving only for better film](leaving-only-for-better-film.md).
