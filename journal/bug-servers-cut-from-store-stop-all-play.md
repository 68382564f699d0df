# Servers that were cut from the store were dropped, though they served

Found by a model, as an independent tester of 2.0.0.

**How it showed.** With only the servers cut from the store, jumps waited for good and openings were refused once their entries had lapsed. A cut of the store from everybody did no such harm.

**Cause.** Access nodes took a film's holders from the directory, whatever links were up.

**Fix.** An access node keeps a server whose entry has lapsed, with what it last said that it has, for as long as its link is up. A node that restarts meanwhile knows only the store's list, and the cluster file's.

**Cost.** None.

**Test.** `tests/test_lapses.py`.
