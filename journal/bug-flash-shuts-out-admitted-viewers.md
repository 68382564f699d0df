# A node with no server played its flash to newcomers, and not to its own viewers

**Found by:** A model, as an independent tester.

**How it showed.** After a power cut the access nodes started before the servers. A newcomer could watch a title that was on flash, but all four who had been watching it had gaps, and then `interrupted`, until a server returned. The same followed a 5 s cut of one box's line on a lone node.

**Cause.** [The cure that let such a title open](bugs.md) took only boxes with no picture. A box that is paused or interrupted still has one.

**Fix.** A node that reaches no server takes any box that no peer would, for a title on its flash. It still takes none that is only trying it, so a box whose own node is dead as well waits for a server. That is open: `Flash.ExpectedToFail*`.

**Cost.** None.

**Test.** `Flash.ViewersGoOnWhenTheirNodesRestartBeforeTheServers`. It lost about 4,000 frames, and now loses 2 to 24 while the nodes are down.
