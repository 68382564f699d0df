# The bundle did not run from a folder with a colon in its path

Found by a model, as an independent tester of 2.0.0. From a folder named after the time of day, the bundle found neither its libraries nor its etcd.

The launcher put the folder in `PATH` and `LD_LIBRARY_PATH`, which have no way to quote a colon. Now it opens such a folder, and names it by that descriptor under /proc.
It uses its own process number and not `self`, since children close what they inherit.

Test: tests/test_bundle.py.
