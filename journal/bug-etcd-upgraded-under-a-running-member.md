# The version of etcd was checked only when the guard started

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** The package was upgraded under a running member. When its etcd next ended, the guard started the new one, which would have changed the files for good.

**Cause.** The check was made once, though the guard starts etcd many times.

**Fix.** It is made before every start. The guard exits with the same message as at its own start.

**Cost.** One run of `etcd --version` for each start.

**Test.** `OtherEtcd.IsRefusedWhenItHasTakenThePlaceOfTheOneThatRan`.
