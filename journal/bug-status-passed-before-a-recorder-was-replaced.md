# `status` passed before a recorder was replaced

**Found by** a model, as a tester. A recorder was stopped and taken out of the cluster file. `kvod status` passed at once, so the second was stopped too, and 72 frames became slates.

**Cause.** `status` asks only the nodes in the file, and the other recorders take some seconds to miss one.

**Fix.** Each recorder reports which recorders its orders count on, and `status` fails if the file lacks one. The replacement's own trouble then lasts until it can stand in.

**Test.** `test_a_spare_recorder_takes_an_order_and_status_fails_if_there_is_none`.
