# A node with flash and no server took no viewers from a dead peer

**Found by:** A model, in simulation.

**How it showed.** With every server down, both nodes of a pair played on from flash. One died, and its viewers had gaps beside a node that had their films.

**Cause.** A node with no server says that it is unfit, and takes no box that is only trying it. A box moved to no unfit node. It had also been trying in vain since the servers went, so it waited 1.6 s between tries.

**Fix.** A box whose unfit node falls silent asks as one that has nothing else, every 0.4 s, and moves to a peer that grants its film.

**What failed.** With only the box's move, 2,384 frames were lost. Letting the node take boxes on trial passed, but `Flash.ViewersGoOnWhenTheirNodesRestartBeforeTheServers` then ended with a viewer fewer.

**Test.** `Flash.ANodeWithNoServerTakesADeadPeersViewers`.
