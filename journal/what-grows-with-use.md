# What grows with use, and what bounds it

The rule: whatever a command accepted can be opened, backed up, restored, upgraded and purged, or else that command refuses it at once.

etcd takes 1,024 operations and 10 MiB in a request. A value may have 4 MiB, so that a request holds it twice, as a condition and as a write. A backup takes the same.

| What grows | Its bound | Test |
|---|---|---|
| A film's index, in a restore or the upgrade | Pieces of 500 keys | `Limits.AFilmThatWasOftenReplaced*`, `Limits.AFilmOfManyEditions*` |
| A film's index, in its purge | Steps of 256 keys | `Limits.AFilmThatWasOftenReplaced*` |
| A film's value: editions, masters, ids, names and checksums | No new edition past 1 MiB, and no change past 4 MiB | `Limits.AFilmWithTheLongestHistory*` |
| A backup's entry | 4 MiB, in writing as in reading | `Limits.ABackupIsCalledSound*` |
| A restore's request | 400 operations, and 400 KB or one operation | `Backup.SixThousandOfTheLargestTitles*` |
