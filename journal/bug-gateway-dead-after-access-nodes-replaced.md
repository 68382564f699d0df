# The gateway did not follow new access nodes

Found by a model, as an independent tester of 2.0.0. After all were replaced, every player got 503 until it was restarted.

**Cause.** Its boxes took their nodes from the cluster file as it was at the start.

**Fix.** They take them from the directory.

**Cost.** None.

**Test.** `ANewBoxAsksTheAccessNodesOfTheDirectory` in src/client/gateway/rack_test.cpp.
