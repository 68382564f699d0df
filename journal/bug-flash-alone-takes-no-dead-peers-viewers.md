# A node with flash and no server took no viewers from a dead peer

**Found by:** A model, in simulation.

**How it showed.** With every server down, both nodes of a pair played on from flash. One died, and its viewers had gaps beside a node that had their films.

**Cause.** A node with no server says that it is unfit, and takes no box that is only trying it. A box moved to no unfit node. It had also been trying in vain since the servers went, so it waited 1.6 s between tries.

**Fix.** A box whose unfit node falls silent asks as one that has nothing else, every 0.4 s, and moves to a peer that grants its film.

**What failed.** With only the box's move, 2,384 frames were lost. Letting the node take boxes on trial passed, but `Flash.ViewersGoOnWhenTheirNodesRestartBeforeTheServers` then ended with a viewer fewer.

**Test.** `Flash.ANodeWithNoServerTakesADeadPeersViewers`.

**The cure was partial.** A tester (a model) killed the node at the same moment as the servers, as when a rack loses power, and none of eight boxes moved. The box had gone by its dead node's last beacon, which a box without multicast never hears either.
It now also counts as stranded once it has gone round its peers and found one unfit. Asking only whether the peer on trial is unfit changed nothing, as that peer had already turned the box away. Having gone round is not enough by itself: in a pair that is true at the first try of every failover.
The test is `Flash.ANodeTakesTheViewersOfAPeerThatDiedWithTheServers`, which lost 2,384 frames before.

That passed in simulation, and changed nothing on real processes. On a short line the peer's "go elsewhere" comes before its beacon, so the trial ended before the box knew that the peer was unfit. That answer now counts too.
The test gained a plant with no multicast, which failed until then. In both of the tester's cases all eight boxes now move, with no gap.

**Long lines were still left out.** A tester (a model) found that boxes with a round trip of 120 ms or more mostly never moved. At 280 ms a paused one that pressed Play got no picture.
The box gave an unfit peer 100 ms from its first request, and the peer's beacon came before any answer could. It now waits 100 ms from the answer, and at most 0.7 s in all. So a peer that multicasts and never answers costs a stranded box up to 0.6 s more.
The test is `Flash.ANodeWithNoServerTakesADeadPeersViewersOnLongLines`, in which no box moved before. In one run of the tester's case on real processes, all 80 boxes moved within 2 s, with no gap.
