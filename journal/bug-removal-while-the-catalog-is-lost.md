# A removal waited for nothing while the catalog was lost

Found by a model, as an independent tester of 2.0.0. With an empty store, three removals each took half a second, and the new servers had no film.

The command counted the store's titles, of which there were none. Now it counts the server's films, and refuses, even with `--force`, while nodes remember
titles that the store lacks. It asks again at each count, as the store may be lost meanwhile. Nothing is copied in that state, so waiting would not do.

Test: `test_no_server_is_removed_while_the_catalog_is_lost` in tests/test_drains.py.
