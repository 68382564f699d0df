# A program that was missed in an upgrade harmed the new store

**Found by:** A model, as a tester of 4.0.0 on real processes.

**How it showed.** Each of these took one program of 3.0.0, and `kvod status` passed throughout.

| The old program | Did |
|---|---|
| A store member | Erased the new places of 4 households in 12 |
| `ingest` | Published the library again, retired and protected films too |
| `backup` | Replaced a good backup with one of no titles |
| A gateway | Served a protected film in the clear |

**Cause.** Nothing kept an old program out. The one guard checked only servers and access nodes, and only at the catalog's first change.

**Fix.** Released programs cannot change, so we looked for what they already refuse.

| Fence (reasoned; the last was built) | |
|---|---|
| A new version byte on values | It covers only the values that are written again. An old `ingest` reads none of them |
| The key `restoring`, on which old commands stop | Members and nodes do not look at it, and its error would advise a restore |
| **A new label in the derivation of certificates** | No old command, node or member gets a connection to the store, or to any node's administration or films |

Links between nodes have a new version too. An old member could still be started on a new member's folder, so the identity there ends in words that make old releases refuse it, and that they print.
`kvod status` compares each node's release with its own, a gateway's too. The old guard went, with its test `CatalogTest.OldTitlesStayWhileANodeOfTheirReleaseRuns`, since the new label lets no old node enrol.

**What it leaves.** An old command says that the store does not answer, with a TLS error: its words cannot be changed. A store member does not tell its release, so `status` tells only one from before 5.0.0, as one that it cannot reach.

**Cost.** Nodes are upgraded together. Going back takes an empty store and the backup from before the upgrade.

**Test.** `test_fence.py`, and `upgrade_drill.py` with the old programs themselves.
