# The store at ten times Friday, on paper

This plan has since given way to [groups](racing-the-stores.md), and was not built. Ten times Friday is 70,000 saves a second from 160 access nodes, and 2.2
million subscribers. One store takes 7,000 a second on about a core for each member. More cores
do not carry that ten times over, because each member applies its log on one thread, which took 0.18
of a core in a profile near Friday's load and must also have room to drain the backlog after an outage.

**Viewings split by subscriber.** Every operation touches one viewing, so no transaction ever spans
two stores. Keys already begin with one of 256 slices, a hash of the subscriber. The cluster file
would list ten stores of three members and give each a run of slices, and an access node would hold
one `EtcdSessionStore` for each behind a `SessionStore` that picks by slice. Each store then carries
what one does now, with its own guard and its own failures: an election stalls a tenth of the saves.

**The catch is batch size.** If every node writes to every store each 50 ms, a store gets 3,200
transactions a second of two saves each, where it now gets 320 of 22, and a node's connections grow
tenfold. So slices should follow geography: billing numbers subscribers by region, a region's 16
access nodes use that region's store, and the others are reached only when a box roams. The slice would then
be the region and the hash. Where that cannot be arranged, batches of 150 ms give 1,070 transactions a second
and still fit a 250 ms save.

**The directory stays in one store of its own.** It is 60,000 titles of about 100 bytes, changes
rarely, and has 560 watchers and about 110 lease renewals a second. A follower that loses its watch
reads everything again, and 560 doing so at once is 34 million keys; at that size it should resume
from its last revision instead.

**Moving a slice** needs no dual writes. Stop answering for it, copy it as `kvod backup` already
does slice by slice, change the map, and answer again. Boxes repeat unacknowledged saves and play
goes on, so the cost is a few seconds' delay for 1/256 of the subscribers. Epochs move with their
records. To stop a node that still has the old map, each moved record is first overwritten in the old
store with a value that cannot be decoded, which nodes never overwrite or answer from.

**Backups** become one file for each store. They are of different instants, which is harmless, since
no viewing depends on another.
