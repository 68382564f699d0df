# A server with many assets could not enrol

**Found by:** A model, as a tester of 4.0.0 on real processes.

**How it showed.** With 98,400 assets on each server, a new film was reported lost, and then ingest found no server. `kvod status` passed.

**Cause.** A server's entry lists its assets, at 8 bytes each, and goes twice in one request. etcd took 1.5 MiB.

**Fix.** Members now take requests of 10 MiB. A server that has 400,000 assets takes no more, as if its disk were full, and `kvod status` fails and says so.
We did not split the inventory over keys: each node keeps every inventory in memory, so it needs a bound in any case.

**What it leaves.** Each change of a server's stock still rewrites its whole entry.

**Test.** `Limits.AServerWithTheMostFilmsEnrolsAndHasItsDiskOnRecord`. No test has a real server with 400,000 files.

## The tester's leads

| Lead | What was done | Test |
|---|---|---|
| A batch of saves with many bookmarks passes 1.5 MiB, and is dropped whole | The largest batch fits the new limit | `Limits.AFullBatchOfViewings*` |
| A description with a long name, many tracks and a large hub passes one datagram, so the title never opens | It lists fewer nodes, and the first Status brings the rest. Ingest refuses more than 40 audio tracks | `Hub.GivesWay*`, `test_more_tracks_than_a_box_could_be_told_of_are_refused` |
| A member with a full disk is only "down", and each of its tries makes the others change leader | With under 64 MB free it does not try to rejoin, and says why | `test_a_member_whose_disk_is_full` |
