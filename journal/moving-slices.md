# Moving slices while viewers save

**The problem.** A store of [several groups](racing-the-stores.md) must be able to grow from a used store of one, while boxes play. No transaction spans two groups, nodes may have any old map, and the command may be killed anywhere.
A save must never be lost, nobody who was forgotten may come back, and a node must never take a move for an unblock.

## One deed for each group

Each group stores one key, its *deed*: for each of the 256 slices, an owner and an epoch. `Client::hold` makes every transaction compare it, reads too.

| Option | Outcome |
|---|---|
| A map in group 0, which nodes follow | A node that has not heard yet could still write. And group 0's election would stop everybody's moves |
| A key for each slice | A batch of 256 keys would make up to 160 more lookups, on the thread that is the bottleneck |
| Overwrite each moved value with one that cannot be read, as [first planned](store-sharding.md) | It does not stop a key from being created |
| **One key for the group** | One lookup for a batch. Each change of it fails every batch in flight once, which is four times in a move. A lone group stores none, and compares that it has none |

The deed lies under `stop/`, so the watch that a node has anyway brings it in order with the blocks. `StopMerger` keeps a slice's blocks as they were until it has heard the new owner's deed.

With several groups, a group with no deed owns nothing. "Group 0 then owns all" was simpler, but a group 0 that was made anew would have taken saves for slices that live elsewhere.

## A move

1. The source's deed says that 16 slices are being copied. From then on each write to them also puts a mark, its *trail*, in the same transaction.
2. The mover copies their keys, and then the marked ones, in rounds, while the rounds get shorter.
3. The source's deed fences them. The mover copies what is marked.
4. The heir's deed takes them. This decides the move.
5. The source's deed gives them up, and its keys are erased.

Only viewings lie by slice. Records lie by hour and households by number, so finding a slice's changes is the hard part. These were reasoned, and only the last was built:

| To find what changed | Why not, or why |
|---|---|
| Read everything again behind the fence | At a million homes that is 750,000 loose records and households, and seconds of waiting for each move |
| The same with `min_mod_revision` | etcd still reads every value, and does not tell of erasures |
| A watch | One member's word, through the JSON gateway, and a compaction can overtake it |
| Put the slice into every key | A migration of every store, for a command that is given once |
| **A trail** | One more put for each write to a sixteenth of the subscribers. The fence lasts for one short round, whatever the store's size. The client adds it, so no writer can forget to |

Run once, with `store_bench --phases split`: a store of 500,000 cold keys was split into four under 7,000 saves a second, on eight cores. It took 233 s. The p99 was 326 ms, against 300 before, and the longest wait 689 ms. Nothing was lost.

## Rivals, kills and lost disks

**A move is never resumed.** The next mover calls it off, or completes it if the heir has taken it, and sweeps away the half-made copy. Resuming would have needed a stored cursor, and a proof that the heir's disks had not gone back since.
Sixteen slices are the most work that is lost.

**A turn.** Each group stores a token that each write of a mover compares and replaces, so a late copy, a rival or a disk that went back fails it. A mover takes the tokens of all groups, and then checks them all again.
Without that second pass, two movers could each hold one end of a move, and one would lift the fence while the other handed over. Its reads bypass the log, and read the token too, which proves that they are new enough.

**The members clear up.** A command that was killed behind its fence would have stopped those subscribers' saves until somebody gave it again. So a member runs the same mover once the tokens have stood still for 5 s.
That code also gives a new store its deeds, and a group that was made anew the slices that the others say it had.

If the heir is down behind a fence, those slices wait for it: it may have begun to serve them.

## The model

`mover_test.cpp` runs the real mover, deeds, map and merger over groups in memory, and knows what each key should hold at each instant. Two movers run at once, and are killed and cut off. Requests come late and twice, reads come from members that are behind,
nodes and movers have old maps and cluster files, and whole groups go back or are wiped. It breaks each of twelve rules by changing messages on their way, so the product has no switch for that. Each is caught, all but one within a dozen seeds.

On the code as it stands, 8,000 seeds pass, with 59,000 moves and 6,500 lost groups. The tests run 150.

| Found | By | Cure |
|---|---|---|
| A member that reached only some groups, after a mover had been killed at its first step, took a used group 0 with no deed for one that owned nothing, and **swept all of it away** | The model, at its 87th seed | Nothing is swept from a group with no deed |
| What a node with an old cluster file wrote into a wiped group 0 stayed there for good | The model, in one seed of 6,000 | A group is swept when it is first given a deed |
| After group 0 was lost, a mover whose cluster file lacked the newest group adopted that group's slices as empty, and moved them on at a higher epoch. The true copy would have been swept | The model, in two seeds of the next 4,000 | Each deed has the number of groups, and a mover with fewer refuses. Should all those deeds be lost, epochs still rank by that number |
| The second cure would erase a restored group 0, if it were started beside an earlier store's groups | Reading it | Settling refuses while a group 0 with no deed has places, and others claim slices |
| A mover whose cluster file lacked the heir began a new move over a fence, and so lifted it | Writing the model | It refuses |
| With steps of 1 for a move and 2 for a lifted fence, two groups that went back could tie with the true owner | Writing the model | The steps are 2 and 3 |

**What is not kept.** A group that loses all three disks loses its own slices, as a lone group does. If they go back to before a move, it also serves the slices that have left it, to a node that has heard no later deed, until a member notices: 30 s at most.
The model does not check those answers. It checks that no other group's slices are harmed, and that each slice ends with one owner.
