# A member whose disk hung froze the nodes that followed through it

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** While a sync of one member's log hung, some nodes heard of no block and no rename, and `kvod status` passed.

**Cause.** A watch took etcd's progress notices for freshness. They come from a timer, whatever the member has applied. The guard kept its last verdict when its own write failed.

**Fix.** A watch reads the store's revision every second or two, and is dropped if it has not reached that in 3 s. So no watch lags for the two minutes after which a compaction can overtake it,
which is when etcd before 3.4.36 skips events. That case was read in etcd's notes and never reproduced. Each guard writes through its etcd every 2 s, and reports one that applies nothing.

**A wrong turn.** The guard at first killed such an etcd after 10 s. That gains nothing, as a process that waits for its disk does not die, and the guard forgets the seals that others left with it. One that has worked is now given two minutes.

**Cost.** One small read a second for each watch, and one write every 2 s for each member. A node turns to another member, and reads the catalog again, when its own is being hashed for over 3 s.

**Test.** `OneBadMember.WhoseLogHangsLosesItsWatchersAndIsReported`.
