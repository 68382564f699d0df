# Orders that merge

A block used to be a key that existed, and an unblock its absence. That failed in three ways: a late request could not tell one absence from the next, a node
could not tell an unblock from a store that had lost its data, and a restore could not tell which of two states was the newer.

Each subscriber now has one record: when the operator last decided, whether that was a block, and when they were last forgotten. Two records merge by taking the
later of each. So the store, a backup and the nodes' copies can meet in any order. A new decision is dated after the last one whatever the clock says. The
record stays under the old key, and a block of 2.0.0 reads as one.

## Why the store has a name

Merging alone would have nodes put back whatever the store lacks. But the mark of a forgetting must go after a week, and a node that was off for that week would bring
it back, or the block that preceded it. So the first node to find a store writes a date into it, and nodes remember that. They merge only into a store that they have not
met before, and otherwise take its word.

## What was weighed

- **Two keys, `blocked` and `unblocked`.** Each write then needs conditions on both, and a restore can leave both behind.
- **Offering orders to `restore`, as nodes do titles.** Titles must wait, or a film could be opened before its place is back. Nothing is gained by holding a block back, so nodes write it at once.
- **etcd's cluster id as the name.** It follows from the members' addresses, and is the same in a store that is made anew.

An unblock leaves a record of some 30 bytes for good, on every access node. Somebody who was forgotten since the backup is [erased again](bug-restore-undoes-forget.md), but only within the week.
