# A version for each title

A backup, the nodes' copies and the store may each hold a title as it was at another time. Without a version, a restore guessed, and undid changes in silence.

Each change now writes the greater of the date in milliseconds and the last version plus one, on the condition that the stored value is the one that it read.
The highest version wins. Since a value never comes back, a late or repeated request changes nothing.

| Option | Why not, or why |
|---|---|
| etcd's revision | It begins again in a new store |
| A plain counter | After a restore that no node was heard in, a new change could count lower than an older one that a node remembers, and be undone by it |
| The date alone | A slow clock would make a change older than the one before it |
| **The date, but always rising** | Chosen. Clocks decide only between two changes that knew nothing of each other |

At first a title merged whole, so a change that was made on top of a backup's title overruled a newer one that only an absent node remembered. Waiting for all nodes would let one dead machine stop every ingest.
So each part has the version in which it was last set, and merges apart from the rest: see [the bug](bug-change-after-a-restore-loses-another.md). Changes are still refused until some node has been heard.

The field was added within version 2 of the format, so that nodes of 2.0.0 read titles during an upgrade. A command of 2.0.0 drops it when it changes a title, so commands must be upgraded first.
