# A test of the store failed about one run in twenty

**Found by:** The CI, on a machine where nothing else ran. A model traced it.

**How it showed.** `OtherEtcd.ThatIsSlowerThanAClientsPatience…` could not bind its mock's address, in a full run of `make test`. Alone it always passed.

**Cause.** Each test draws one of 4,000 slices of loopback. A slice is free as soon as its owner ends, but the connections of that owner's etcd stay in `TIME_WAIT` for a minute, and a full run draws some hundreds of slices in a minute. Every server of the product sets `SO_REUSEADDR`, and so does etcd. The two mocks kept httplib's default, `SO_REUSEPORT`, which does not get past such a connection.

**Fix.** One `MockEtcd` serves both tests, and sets `SO_REUSEADDR`. No other test binds a TCP port of its own in a slice.

**Cost.** None.

**Test.** The same two. In a network namespace with a connection in `TIME_WAIT` at the first member's address of all 4,000 slices, both failed before the fix and both pass after it.
