# A paused leader dropped every node's entry as it woke

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** The store's leader was paused for longer than `gone_after_s`, while the other two served. After one such pause in eight, `kvod titles` called sound films lost for 3 or 4 s.

**Cause.** Entries hung on etcd's leases. A leader that wakes still takes itself for the leader for a moment, finds that it has seen no renewal, and has the leases revoked. That is inferred from etcd's known fault, and was not traced.

**Fix.** No entry hangs on a lease. Each renewal writes a key that holds the node's `gone_after`. Every member and every server times the silence of those keys, and erases an entry on the condition that it has not been renewed.
A watcher counts rounds that the store answered, and not its clock, so one that was paused counts nothing for that time. Members watch so that the last server's entry goes too, and servers so that restarts of the members do not begin the count afresh.

**Cost.** One more small write at each renewal of an access node, and one fewer request.

**Test.** `EtcdFaults.NoNodeLosesItsEntryWhenEveryLeaseIsRevoked`.
