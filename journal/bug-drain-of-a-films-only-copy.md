# A server with a film's only copy was called safe to stop

Found by a model, as an independent tester of 2.0.0. Three servers got new disks in turn, faster than they refilled. Each `drain` exited 0, and every film was lost.

`drain` never looked at copies. Now it refuses, without `--force`, if a listed film on the server is on no peer that answers.

So a server's drain reads the catalog, and needs `--force` while the store is down.

Test: `test_a_server_with_a_films_only_copy_is_not_drained` in tests/test_drains.py.
