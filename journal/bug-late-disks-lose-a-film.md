# An ingest while the disks were late lost the film

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Three servers started before their disks were mounted. `status` named no disk and advised an ingest. That wrote under the mount points and purged the old title, so the servers deleted the three good copies once the disks were there.

**Cause.** A server could not tell an empty mount point from a disk whose files were deleted, and ingest purged any old title that no server reported.

**Fix.** Ingest never purges. Each folder has a label, and the store keeps for good which films lay under it (see a-label-for-each-disk.md). A server that has another label or none reports `disk`, and ingest refuses to replace a title that is lost with such disks, or to put every copy of a new one there, without `--disks-gone`. `purge` keeps an old title whose replacement is lost.

Not purging was not enough alone: the mounted disks hide the new copies, and the title on view is lost again.

**Cost.** A film that is brought back leaves a retired title to purge. An operator whose disks really are gone gives one more option.

**Test.** `test_an_ingest_while_the_disks_are_late_loses_nothing` in tests/test_disks.py, and `DiskRecord`'s unit test.
