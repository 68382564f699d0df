# Servers that shared a folder deleted every film

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Four servers were given one folder. Ten minutes after an ingest, the fourth had the other three confirm the very file that it then deleted.

**Cause.** Nothing said whose a folder was.

**Fix.** The folder's label names its server. Any other neither serves, takes nor deletes a film there, and reports `disk`. A lock would not have done: it is not kept while the owner is down, and some network file systems ignore it.

The same deletion trusted a check of the index alone. Now each holder first reads its copy through.

**Cost.** A disk that moves to a server of another id needs its label deleted. Deleting a surplus copy costs a read of three others, at the rate of a refill.

**Test.** `AServerLeavesAnothersFolderAlone` and `ASurplusCopyOutlastsDamageThatNobodyHasFound` in keeper_test.cpp, and `test_servers_that_are_given_one_folder_say_so`.
