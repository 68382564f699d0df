# A watch is as far as its last change

Found by a model that read etcd's source. Neither fault was seen on real processes.

- A watch that is behind gets its changes 1,000 revisions at a time (`syncWatchers` in `mvcc/watchable_store.go`), and each batch has the member's
  current revision in its header. kvod judged freshness by the header, so a node with an old list of blocks could believe the list fresh.
- A member that takes a snapshot from the leader resets its watches to its own revision, even one that was to begin later (etcd's issue 20221, mended
  long after 3.4.23). A node reads everything from one member and may then watch another, so old changes could be applied over a newer reading.

**The rule:** `WatchCursor` counts what has been passed on. Changes advance it to the last of them, and only a notice of progress, which etcd sends
to no watch that is behind, advances it to the header. A change no newer than the last is dropped.

Two other ways were weighed. Ending the watch at a repeat is safe too, but has every node read the whole catalog just as a member is catching up.
One number in place of two would drop a real change that a notice of progress had overtaken. etcd's issue 15220 shows that order only for notices that
are asked for, but the second number costs nothing.
