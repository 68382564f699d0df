# A service group was overfilled when it lost multicast, and was slow to start many boxes

Found by a model that tested 4.0.0 on real processes. Each was then shown in simulation, and the figures here are simulated.

## Lost multicast

Each of two nodes filled the whole group with its half of a crowd: 123 streams in a group of 60. A viewer who had to start again was held only to its own node's share, on the ground that it had its place already. A place on a crowd's stream is no place for a stream of one's own.

A displaced viewer now keeps its reservation in its group. If it leaves a crowd for unicast, it is judged as a control is, against all the nodes' shares. A viewer who was alone keeps its place.
Those who find no room try the other node, so a node tells its peers when it is short, and they then judge arrivals in the same way.
Telling them only once the group was full was too late: real processes leased 112 streams of 100. A node now tells as soon as a crowd that cannot all fit begins to leave, and they leased 91.
The rest of the crowd has no picture until there is room. Test: `ServiceGroups.ACrowdThatLosesMulticastTakesOnlyTheRoomThatIsLeft`.

## Slow starts

| In a group of 100 streams | Longest wait before | After | Test |
|---|---|---|---|
| 46 of 90 viewers skip within 10 s | 22.7 s | About 16 s | `ServiceGroups.NoSkipWaitsTwentySecondsWhenHalfOfANearlyFullOneSkips` |
| 150 boxes of one film reboot | 8 to 10 s | About 4 s | `street-came-back-late-from-a-power-cut.toml` |

Half of the group's free room was kept from starts, in case a node leased it. Nodes now report their starts, and a lease waits for those. Starts also kept no order, and whoever had to ask a server lost its turn. They now go oldest first, and a start is kept while a server is asked.

Two tries failed. With nothing kept from starts, the group was offered 104 streams, since merges are not judged. An eighth of the free room is kept.
And faster starts brought up to 80 stalls. The first guess was the rebooted boxes that do without a start, and giving them one made it worse.
The stalled viewers were already playing, and the starts had left too little for the film that they were owed. Starts now leave room for those arrears.

A fuller group still has longer waits, since each jump needs about 2.5 s of film beyond its stream.

## No order between nodes

Each node started its own jumps from its own part of the spare. So where 35 viewers of one node skipped at once, later jumps at its two peers passed them. These are six seeds of `ServiceGroups.LaterJumpsAtOtherNodesDoNotPassThoseThatWait`.

| Nodes report how long their oldest jump has waited, and | Median wait | Longest |
|---|---|---|
| do nothing with it | 3.2 to 4.5 s | 10 to 17 s |
| let an older one go first | 3.8 to 6.7 s | 12 to 27 s, since the yielding nodes' parts lay idle |
| divide the spare by it | 1.7 to 2.6 s | 9 to 36 s, and three broke the budget |
| do both, which was kept | 2.0 to 2.5 s | 8 to 12 s |

The order holds to within two seconds. A node also leaves out of its part what its peers' starts still use.
