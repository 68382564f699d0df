# `status` passed while a title was lost, and miscounted flash

Both were seen once by a model, as a tester of 4.0.0.

**Cause.** Only servers told `status` of a lost title. They count the films of a peer whose entry has lapsed for 30 s more, in case it enrols again. Once the cluster file had dropped that peer, no node was unwell. Flash counted assets, and each rendition is one.

**Fix.** If every node is healthy, `status` asks the catalog as `titles` does. That costs a read of the catalog. The servers' patience was left alone: without it, every film would be lost whenever the store is. Flash counts main assets only.

**Tests.** `test_status_fails_while_a_title_is_lost_with_a_server_that_the_file_no_longer_has`, `test_a_title_with_renditions_counts_as_one`.
