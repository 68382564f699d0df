# An ingest beside the nodes made them refuse newcomers

**Found by:** A tester (a model), on real processes. It was a regression, by [the door for shared cores](bug-nodes-misjudged-shared-cores.md).

**How it showed.** With 110 viewers and time to spare, `nice -n 19 kvod ingest` ran from the shell that had started the nodes. Five newcomers of five were told that the service was busy. The same ingest under another parent refused nobody.

**Cause.** A node took every sibling that was called `kvod` for a part of its cluster, and so found seven eighths of the cores in use.

**Fix.** A sibling counts only if its command is that of a node, a relay or a host of boxes.

**Not chosen.** Leaving out processes of low priority would have passed the script, and left a plain ingest, export or plan to shut the door.

**Test.** `SiblingClocks.CountOnlyTheCommandsOfACluster`, which was written with the fix, and fails with the fix taken out. The tester's case now refuses nobody.
