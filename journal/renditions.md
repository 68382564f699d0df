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

A tester found two more faults within a quarter of an hour of the first version.

- dash.js fetches its whole buffer again at a step up. That too looked like a seek, and turned a saved frame 838 into 211. A change of variant to a segment between the picture and the last request is now no seek.
- A step down gave the viewer's room to newcomers, and the step back up then had no film for over 30 s. "Never refused" had held only in name. The session now keeps what it had as headroom, and the longest wait in that story is 1.5 s.
  It keeps its share of the stream that it rode, and not the main rate, or a crowd that stepped down together would book a stream each.

## Players measure the wait

The gateway holds each request until its film is due. We had guessed that players leave the time to the first byte out of their estimate of the line. hls.js mostly does, but Shaka Player does not.
Run by `tests/narrowing-line`, four players at once on 8 cores, after the line had gone back from 1.5 Mbit/s to 10:

| | Paced at the speed of play | With a gain of up to 16 s |
|---|---|---|
| Shaka Player's estimate | 0.37 Mbit/s, and not rising | 3.4 Mbit/s after 16 s, and rising |
| Its step up is on the screen after | Never | 12 to 17 s (4 runs) |
| hls.js fetches the next rendition after | About 45 s in one run, and longer in the other | 45 to 75 s |
| Its step up is on the screen after | Not measured | 78 to 108 s (3 runs; a fourth was ended at 90 s), since it now holds more |

So the box jumps to the block that a player waits for, until it has gained 16 s. A player whose buffer is then full asks only for film that is there.
hls.js wants 60 MB, so it always waits, and it weighs each sample by its download time, which for a small segment is a tenth of a second.
Gaining without limit would cure that, at a start for every 2 s of film for minutes. That is a storm of controls on the nodes that carry the boxes, so it was not built.
The right cure is a stream that runs faster than play, which policy does not have.

## Sound and time

Every rendition has the main asset's sound, bit for bit. In MP4 the sound is a track of its own with one header, and the gateway takes it from whichever variant it has. Leaner sound for the lesser ones would have needed a second stream for each app.
The cost is that surround sound can take most of `360p:700`, so that rate then gives way.
A rendition has no B-frames, but is decoded as early as a main asset that has them. Otherwise the time of decoding would go backwards at a step up.

## Left

- An app is admitted at the main asset's rate, even if it will only ever take the least.
- Flash ranks films, so it keeps a popular film's whole ladder, watched or not.
- Headroom is kept at the access node and the service group, but not at the servers, nor after a move to another node.
- A player that wants over 16 s steps up late or never. dash.js with its defaults is one.
- The page does not switch. It plays the best variant that it decodes.
- The simulator's catalogs have no renditions, so nothing measures what a split crowd costs.
