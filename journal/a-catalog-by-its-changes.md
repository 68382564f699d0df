# Nodes follow the catalog by its changes

**The problem.** From reading the code: every change under `directory/`, even to one server's load, made each node copy all entries for its file, and compare every title.
A server also copied the whole directory for its keeper, ranked the servers for every title, and looked for every title in every inventory. Most of that was on the logic thread.
And a member's failure made a third of all nodes read the whole catalog again, at once, just when the store had a backlog of saves.

| Question | Options | Chosen |
|---|---|---|
| How does a consumer avoid the walk? | Share one immutable directory between threads; pass the changed titles | The second. Sessions point at titles, and the first would still rank every title |
| Which titles does an inventory move? | Give each film's copies keys of their own, which triples the keys that nodes follow; compare the old inventory with the new | The second, in `PlacementWatch`. It costs one server's films. Only a server that comes, goes or changes its standing concerns every title |
| How is the file kept? | Give its thread a copy and the changes; let it fetch a copy when it writes | The second, which needs no resident copy |
| What follows a lost watch? | Only jitter, which leaves the catalog stale for as long; a read of what is newer, which still walks every key on two members; only resume | Resume, **and** read again at a random time. A watch is one member's word, and the whole reading is what mends a wrong one |

A watch resumes from the notice of progress before the last, as the last may have overtaken a change. It never resumes in another store, which it tells by etcd's cluster id.
A server's renewal carried its inventory twice through Raft's log every 5 s, to compare and to put. It now compares the revision.

`Directory::holders` was left alone: it grows with the servers, and with neither the catalog nor their square.

## 60,000 titles on 80 nodes

Run with `catalog_bench`, once each: 77 access nodes, 3 servers and the store, all on 8 cores of a busy machine. The titles have no assets. Both columns have the changes above; 3.0.0 was not timed.

| Seconds, and the store's processor seconds | Pages over the whole range | In parts |
|---|---|---|
| A cold start, until every access node has the catalog | 89, 250 | 35, 90 |
| `kvod titles` | 6.6 | 2.6 |
| An ingest of a 6 s film | 3.0 | 1.8 |
| `kvod status` | 1.7 | 0.8 |

The last two read no catalog, so they show only how much the machine's load varied. Twenty renames cost each access node under 1 ms apiece, and the leader's death about 50 ms, both near the noise.

The cold start was the worst. We expected JSON and base64, but half of the members' time was `treeIndex.Revisions`: for each page, etcd 3.4 walks its index to the end of the range, whatever the limit.
So a reading grew with the square of the catalog. `Client::scan` now cuts the range by the films' first two digits.

## What still grows

- Each node reads the whole catalog at its start, even if its own copy is current: about a second of the store's time, and 1.7 s of its own. The copy could keep its revision, and the node watch from there.
- A gateway sorts all titles again when any title changes, though no longer when a server does.
- A server lists its own films four times a second, and an inventory is told whole.
