# `doctor` passed what the nodes could not use

Found by a model, as an independent tester of 2.0.0. `sudo kvod doctor` passed keys and folders that belonged to root, folders under /etc, and an etcd of 3.5. The nodes then failed.

It checked with the caller's rights, knew nothing of the units' sandbox, and only looked for a file called etcd.

For the cluster file that the units use, it now fails paths that they hide or make read-only, and root becomes the user `kvod` before the other checks.
For another file it becomes that user only if the user owns the keys or a folder, since root's own `kvod up` on such a machine does run as root. It asks etcd its version as a member does.

Tests: the two `test_doctor_` tests in tests/test_alarms.py.
