# A label for each disk

An empty folder may be a new disk, a mount point whose disk is late, or a disk whose films were deleted. Only in the second case does an ingest do harm, and the folder cannot say which it is.

So a server writes a drawn number in its folder, and keeps in the store which films lay under that number. When the number changes or goes, those films are *awaited*, until the server has them again,
they are purged, or they are whole elsewhere and no longer belong on it. A film that goes from under the same number was deleted.

| Option | Why not, or why |
|---|---|
| Refuse to start on an unlabelled folder | Every new disk would wait for an operator, with its films a copy short |
| Keep it in the server's entry | That lapses in a long power cut, which is just when disks are late |
| Check that the folder is a mount point | Many are not, and are meant not to be |
| **Refill at once, report `disk` meanwhile, and hold back only ingest** | Chosen. Copies that are written under a mount point are awaited in their turn once the disk hides them |
