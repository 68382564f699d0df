# Renditions

**Problem.** A title had one rate. A phone on 3 Mbit/s played 12 s of a film in 30, a box on a slow line was refused, and a film in HEVC was closed to older boxes. [The manual](../docs/apps.md#renditions) says what they get now.

None of the losers below was built.

## In the catalog

| Option | Verdict |
|---|---|
| More tracks in one asset | Copies, purges and restores would need nothing. But a title has one rate, which leases, flash and the wire's two tracks all assume |
| An edition for each | Replacement, rollback, merges and repeats all ask which edition is current, and each would have had to learn of groups |
| **A list inside the edition, and a `Title` for each in the directory** | Built. Whatever goes by films (retire, rollback, backup, restore, merge) never sees a rendition. Whatever goes by assets (copies, mending, drains, flash, sharing) sees an ordinary title |

Only the code between the two changed: publishing and purging mark every asset in one transaction, and `titles`, `sessions` and the wait for copies gather them.
Names lead only to main assets. The order (`720p:2200`) is stored with each rendition, or the `--replace` that follows a change of keys would silently drop the ladder.

## A switch

| Option | Verdict |
|---|---|
| A box for each variant | A node has one session for each screen, and a viewer would cost several streams |
| Close the session, and open another by the same grant | It needs no change in the node. But each switch would leave a viewing record and wait for the store, a screen may begin only 1,000 sessions in a burst, and a retired film could not switch with the store down |
| **The session's `Want` names another asset** | Built. The grant names the edition, and all keys come at admission, so the box needs no new state |

To policy, one viewer leaves and another comes who cannot be refused. We first meant it to come playing, as after a node's failure. That would let each step up spend the room for a failure.
So it comes paused, and its jump is an ordinary control, which waits its turn.
A `Want` from before the switch may arrive after it. The box therefore counts a switch as a command, and the node heeds only a newer one.

FFmpeg reads the first segments of every variant side by side. The box brings one variant at a time, for the request that has waited longest, and the gateway keeps what it has brought of the others.
With one cursor for all, going back to the next variant's first segment looked like a seek, which is a viewer's key and lets an early place overwrite a later one. Each variant has its own.

## Sound and time

Every rendition has the main asset's sound, bit for bit. In MP4 the sound is a track of its own with one header, and the gateway takes it from whichever variant it has. Leaner sound for the lesser ones would have needed a second stream for each app.
The cost is that surround sound can take most of `360p:700`, so that rate then gives way.
A rendition has no B-frames, but is decoded as early as a main asset that has them. Otherwise the time of decoding would go backwards at a step up.

## Left

- An app is admitted at the main asset's rate, even if it will only ever take the least.
- Flash ranks films, so it keeps a popular film's whole ladder, watched or not.
- The page does not switch. It plays the best variant that it decodes.
- The simulator's catalogs have no renditions, so nothing measures what a split crowd costs.
