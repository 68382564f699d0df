# One film's long history stopped every restore

**Found by:** A model, as a tester of 4.0.0 on real processes.

**How it showed.** With one film that had had about 1,020 masters, `backup` worked and `--dry-run` said "Sound", but every restore ended in "too many operations in txn request". No film came back.
A title of 3.0.0 with 515 editions likewise stopped every change to the catalog after the upgrade.

**Cause.** A restore and the upgrade wrote a film with all its index keys, and a condition for each edition, in one transaction. etcd takes 1,024 operations. `Batches` counted only the outer ones, and took its callers' word for the bytes.
By reading, the purge of such a film's last edition failed too, and `backup` wrote a value over 1 MiB that `restore` then called damaged.

**Fix.** The index goes in pieces, and the film with the last, so an interruption leaves no film that commands cannot find. `Batches` measures what it is given.
Before its last edition is purged, a film forgets its history in steps. The other bounds are in [the list of what grows](what-grows-with-use.md).

| For the purge (reasoned; only the last was built) | |
|---|---|
| Erase the index first | An interrupted purge and an `unretire` leave a film on view whose id another can take |
| Erase the index afterwards | A key that is left behind bars its id for ever |
| **Shorten the history first** | Film and index agree after each step. An interrupted purge leaves a retired film that no longer knows some old masters |

**Cost.** A film whose stored value passes 1 MiB takes no new edition, and the error says what to do.

**Test.** `Limits.*`, in `tests/store/limits_test.cpp`.
