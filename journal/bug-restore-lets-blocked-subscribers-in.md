# Blocks did not hold through a restore

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

While the store was empty, blocked subscribers played. After the restore, one who had been blocked since the backup was free for
good, and one who had been forgotten had their data back.

## Cause

A node took an empty store's word over its own list, kept the list only in memory, and offered only titles.

## Fix

Access nodes keep the [orders](orders-that-merge.md) on disk, and merge them into a store that they have not met before. `restore`
merges the backup's, and erases again those who were forgotten since.

## Test

`tests/test_rights.py`: a restore, and a node that starts while the store is down.
