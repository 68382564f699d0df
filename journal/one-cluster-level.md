# One level for the whole cluster

## The problem

Every release stopped all nodes together, and the way back was a backup. In a trial that took 18 to
43 s, every box lost 10 s of film, and FFmpeg by HLS quit. The cause was [the last cure](bug-old-programs-harm-a-new-store.md):
an old program that is left running erases what it does not know, so each release changed the
certificates' label and shut all old programs out at once.

So the fence had to move from the moment of installing to a moment that the operator chooses. A
cluster now has a level. A release supports two, behaves at the older as the last release did, and
`kvod upgrade finish` raises it. The label, the links' version and the members' fence changed once
more, to shut out programs that know of no level, and are now frozen.

All options below were weighed on paper, except where a figure is given.

## How a transaction is fenced

| Option | Why not |
|---|---|
| Compare the value of one key `level` with what the process knows | Every write fails once at the raise, and each caller needs a retry. etcd's comparison of a value fails for an absent key, so an empty or old store needs a second path |
| Compare that value with "at most my newest" | The same absent key. Values also bear a checksum and a mark of their key, so they do not sort |
| Put the level in the slices' deed, which saves compare already | Only subscribers' keys are under a deed, and a lone group stores none |
| **The level is in the key's name, and a transaction requires that there is no key above** | Chosen |

It is one condition on an empty range, for a whole batch of saves, and it holds for a store with no
key. Reads have it too: an old gateway that reads a new catalog can miss a restriction.

The first plan compared with the program's newest level, so that nothing of the right range ever
failed. But then a command, which follows no directory, would never have learnt of the raise, and
would have written old forms for ever. So the client compares with the level that it knows. On a
failure it reads the level, and sends the same request again by itself: it did nothing, and the older
level's bytes are still readable. Callers see one slow answer, once, and no failure.

## The mark of migration is the old key's absence

A raise adds `level/2`, and the migration erases `level/1`. A separate `migrated` key was the first
design. This way the next release's fence, "no key below my oldest", refuses a store that was raised
but not converted, with no rule of its own. And a restore of an older backup only has to put the old key
back before its data.

## Order

Group 0 is raised last, and a process takes its level only from group 0, or from a group whose old key
has gone. Otherwise a node could write a new field to a group that still admits old programs. Guards
copy group 0's level to their own group, which covers a group that is added or made anew. They do not
copy it the other way: after a `finish` that was killed, that would raise group 0 before its neighbours.

Three holes showed only when the moment of the raise was thought through:

- **A new program that has not heard yet is an old writer.** It would decode a value with the new
  field, and write it back without. So reading a level's field teaches the level. Every write is a swap
  against what was read, so none can come first.
- The same node could create an old form behind the migration's scan. So `finish` waits until every
  node reports the level, and converts only then.
- A node may be put back to the old release during the backup. So the nodes are asked again after it.
  One that slips through even so is fenced, and exits.

## Stopping

An error was not enough: nearly every thread that uses the store catches any error and tries again, as
it must. So finding an unsupported level ends the process at once, from whichever thread. Nodes are
built to be killed, and commands to be given again.

A node that is cut from the store hears of the level from its peers: in a link's frames, in the answer to
a request, or in the answer to a gateway's Want. Stopping on any peer's word would let one node that slept
through a return to the backup stop the whole cluster. So a peer's word counts only for a process that the
store has not admitted in the last 10 s, and never raises anybody's level.

The frames' fields are absent at the first level, so the simulator's histories did not change.

## The trial level

There is no next release to test with. `kvod-trial` is the same objects and one more, which overrides two
weak functions: the release's name and its range. It costs two small compiles and a link. Wrapping symbols in
the linker would have kept the trial's few branches out of the product, but would have tested none of the
ways by which the level reaches real code. It adds a field to each viewing, a greeting on each link, and one
more copy of each film.

That last rule found a bug at its first run: no fourth copy came. The replicator keeps a partial copy
of the directory, which lacked the level, and it weighs a title again only when servers change.

## Run

`tests/test_roll_and_finish.py` rolls twelve real nodes forward, back and forward, and finishes while
a member and a server are killed. A roll took about 40 s on four cores, a third of it in waiting for the
two gateways. Two boxes had no gap, FFmpeg by HLS no error, and the recording no lost picture. That is
a light load: no upgrade has been run under a crowd.

The test reads every link's frames and the stored values against the `.proto` files. So it found that an
order to record grew by six bytes at each change: it kept its key's mark as an unknown field.

## Left as it is

- A command of the new release that is paused between encoding a value and writing it can leave one
  value of the old form after the migration. That release reads it. Nothing checks that the next can.
- A new store starts at the program's older level, since it may have been made anew in the midst of an upgrade.
  `kvod status` then asks for a `finish`.
- Relays have no key and no level. An old recorder that is cut from the store and records nothing
  talks to nobody, so it runs on until it does.
- Only protobuf fields and the listed constants are held to the ledger. JSON between guards and
  commands, and files that a node keeps for itself, are not.
