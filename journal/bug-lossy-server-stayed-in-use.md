# A server that lost its film stayed in use

**Found by:** A model, in simulated evenings.

**How it showed.** One server of three lost 80% of its packets, or all its large ones. Its links stayed up, so no node left it, and 150 viewers had 160 to 850 violations in 30 s.

**Cause.** A server's health was read from the link's small frames, which are repeated until one gets through.

**Fix.** Each access node counts, for each server, the packets that arrive, those that leave a gap, and the blocks that stay away when asked for. It distrusts one that does much worse than the others:
its feeds move to other holders, and only a failover may fall back on it. The node then asks it for one block every 0.25 s, and trusts it again after 5 s of whole ones.
If most servers look bad, or the node runs late, the fault is the node's own, and it blames none.

**A cure that failed.** [Keeping the link down](recovery-that-fed-on-itself.md) made an undersized cluster worse. Here a feed leaves only when another server has granted it, so a bad server is still better than none.
Letting controls fall back on it too stalled them in a storm, where they could have waited.

**Cost.** Two streams of a distrusted server's spare for each node, and one addition for each packet or train that a node takes in.

**Test.** `GreyServer.*`.
