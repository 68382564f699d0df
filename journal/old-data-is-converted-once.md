# Old data is converted once

## The problem

Each release had added a reader for the last one's data. Five places turned old titles into films: the follower, the catalog's commands, a restore's snapshot, a node's file and a backup. An access node chose a viewing's anchor by whether the store still had old titles. The decoders of viewings and films filled in what 2.0.0, 3.0.0 and 4.0.0 had not stored, at every read. And a member's expiry gave old values their marks. Each new rule had to be right for all of those forms.

## The rule

`service/store/migrations` has one function from an old value to today's, and one from old titles to films. The guards apply them to a store that has no level, and a restore and a node's file apply them as they read. The conversions themselves were moved, and not rewritten.

**A decoder refuses an old form.** Protobuf passes over fields that it does not know, so a decoder that had merely lost its old reader would take an old viewing for an empty one, and the next save would erase the place. The store's writers already neither overwrite nor guess at a value that they cannot read. So a refusal makes that one save wait, and needs no lock.

## Options

| For the time until the end | Verdict |
|---|---|
| Hold every node until the level is there | The upgrade's outage would include a reading of every viewing. And a node can start from its own file, so the decoder would have to refuse all the same |
| Convert a value when it is touched | That is the old design: the readers could never go |
| **Hold only readers of the whole catalog, and only while it has an old value** | Chosen. A store that only 5.0.0 wrote holds up nobody |

A missing film is the one thing that no decoder can refuse. With old titles and no index yet, ingest would make a second film of the same master. So those readers wait.

## Why it loses nothing

- A value is swapped only if it is unchanged. A swap can lose to a save, or to a member that moves the old value into a pack. So a slice is read again until it has no old value at one revision. Nobody makes new ones.
- Swaps are made under the group's deed, so a move of subscribers carries them along, or has the slice done again by its heir.
- Films are written beside the old titles, and one transaction then erases those. Every write depends on a key that goes in that transaction. That key also holds the date of the conversion, so three guards write the same bytes, and a slow one cannot undo a later change.
- Nothing writes a level before the conversion has ended. The first draft missed that a restore writes one too: resumed in a store that an old release had half restored, it would have told the guards that all was done.

`tests/store/migration_test.cpp` cuts the conversion off at growing times, runs it beside itself and a move, and saves meanwhile. `tests/test_upgrade.py` opens stores and backups that each of the five releases really wrote.

## What stays, and why

| What | Why |
|---|---|
| Ingest's rules for a film whose deliveries were not all noted | They were meant to go. But they compare the sidecar that comes now with a record that was never made, so there is nothing to convert. To drop them, a migration would have to declare every old sidecar new, which widens licences, or seen, which ignores a real change. The gap is a stored state, `Delivered::Record` |
| Values with no checksum, and the first version of a recording's log | These are versions of a format, read in a line or two. Servers' disks hold them too, beyond any migration of the store |
| Orders to record of 4.0.0 and 5.0.0 | Copies are in servers' logs and recorders' notebooks, and come back from there |
| Assets, tokens, grants, and the boxes' wire | They are promised to stay readable |

## The cost

Each guard of group 0 reads every viewing once, as a backup does, since nothing says that a store has no old one. That was not timed on a large store.
