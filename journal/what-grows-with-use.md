# What grows with use, and what bounds it

The rule: whatever a command accepted can be opened, backed up, restored, upgraded and purged, or else that command refuses it at once.

etcd takes 1,024 operations and 10 MiB in a request. A value may have 4 MiB, so that a request holds it twice, as a condition and as a write. A backup takes the same.

| What grows | Its bound | Test |
|---|---|---|
| A film's index, in a restore or the upgrade | Pieces of 500 keys | `Limits.AFilmThatWasOftenReplaced*`, `Limits.AFilmOfManyEditions*` |
| A film's index, in its purge | Steps of 256 keys | `Limits.AFilmThatWasOftenReplaced*` |
| A film's value: editions, masters, ids, names and checksums | No new edition past 1 MiB, and no change past 4 MiB | `Limits.AFilmWithTheLongestHistory*` |
| A film's checksums of sidecars and options, of 8 bytes each | None is added once its value has 2 MiB. To drop old ones would make a repeat news | `Limits.AFilmThatHasSeenTheMostSidecars*` |
| Flash's unpins | The last 1,000 | `Limits.TheMostUnpins*` |
| A backup's entry | 4 MiB, in writing as in reading | `Limits.ABackupIsCalledSound*` |
| A restore's request | 400 operations, and 400 KB or one operation | `Backup.SixThousandOfTheLargestTitles*` |
| A server's inventory, and the record of its disk | 400,000 assets, past which it takes none | `Limits.AServerWithTheMostFilms*` |
| A node's offer of its catalog | Parts of 100 KB and one film | `Backup.SixThousandOfTheLargestTitles*` |
| A viewing's bookmarks | 200, and the last 64 removals | `contract_test.cpp` |
| A batch of saves | 256 such viewings | `Limits.AFullBatchOfViewings*` |
| A pack of viewings or records, and its transaction | 256 KiB, and 200 keys at once | `Packed.WhatDoesNotFitStaysLoose` |
| A record's stays | 16 | `Reports.AddUpWhatEveryNodeHasSentInBoundedRoom` |
| The reads that confirm an answer | Several transactions | `Claims.ManyAreAskedInSeveralTransactions` |
| Flash's counts | 30,000 tracks | `Limits.TheMostCountsAndPins*` |
| A title's description, in one datagram | 40 audio tracks, and as many nodes as fit | `Hub.GivesWay*` |
| An order's extensions | The marks of the last 64 | `Limits.AnOrderThatIsOftenExtended*` |
| A recording's audio tracks | 4. The rest are the trouble `sound_unrecorded` | `AKindOfFeed`'s `five_tracks` |

These were only read, and have no test at their limit:

| What grows | Its bound |
|---|---|
| A household's seats | 100 |
| A poster, or a track of subtitles | 1 MB |
| Other screens' places and unfinished films, in one datagram | As many as fit |
| Lists of places, ranges of records, and expiry | A fixed number of keys in each request |
| Flash's pins | Only the number of films. 400,000 fit beside the counts |
