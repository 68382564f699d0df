# Compaction stopped for good after a member was paused

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** A member that was paused across a compaction got a snapshot from the leader. Once it led, it ordered no compaction, and after 400 s `kvod status` blamed its disk.

**Cause.** The guard counted each change of etcd's `compact_revision` as a compaction begun. A snapshot changes it with none, so one stayed unfinished for ever.

**Fix.** The guard sees that the database file has been replaced, and begins its count afresh. It looks at the metrics again only after the new database has been audited, by when the snapshot is wholly applied.

**Cost.** That member orders its first compaction two minutes later, as after a restart.

**Test.** `OneBadMember.ThatWasSentADatabaseWaitsForNoCompactionOfItsOwn`.
