# Routing subscribers to groups of the store

## The problem

etcd applies its log on one thread. With 248,000 real boxes, saves waited for minutes
([the figures](store-at-a-million-homes.md)), and a mass reboot lands on the same thread. So the
store became several etcd groups, split by subscriber. [Moving slices](moving-slices.md) has the
ownership protocol. This page has what lies on top of it: how nodes and commands find a group, and
which rules silently assumed that there was one.

## Choices

**One queue, thread and watch for each group.** A node could have kept one batcher that cuts each
batch by group. Then a batch ends when its slowest group answers, and a dead group holds everybody's
saves for the client's patience of 3 s. That was rejected on paper. A batcher is made at its group's
first request, so a store of one group has the threads and the requests that it had, and one more
condition in each batch.

**Commands run their old code under a deed.** `Router` hands a function a client that holds the
group's deed, and calls it again when the deed has changed. `forget`, blocks, records and backups were
already harmless to repeat, as the client repeats requests. A read of the whole store asks each group
for the slices that it serves at that moment, and strikes them off. So it needs no lock against a
rebalance: a slice that moves meanwhile is read from whichever group has it. To find an owner the
router asks all groups at once. In turn, a dead group 1 would have held a command for group 2.

**Group 0 announces the others.** The first plan was that every node restarts with the new cluster
file before a rebalance. One forgotten node would then have left its boxes unable to save, with
nothing to say why. The list lies among the stops, which nodes watch already.

**A certificate for each group.** The alternative was a group's number in every message of the
guards. That would not have covered etcd's own peers, or clients. Deriving the key from the number
covers all three in one place, and group 0 keeps the key that it had. Its cost is the wording: a
member at a wrong address is reported as out of reach, and not as another group's.

**Leaders.** Every guard works out the same dealing from the members' addresses. A leader that is
out of turn hands over after 10 s in which all three served in one term, since a returning member
makes the others swap leaders, and must not be raced.

## What assumed one group

| Rule | Why it broke | Now |
|---|---|---|
| A place is taken to be absent only if the film's key is in the store, which a restore writes last | A viewers' group has no catalog, so an emptied one would have told every box to start from the beginning | Such a group has a mark, `whole`. Its guards set it once group 0 has a title, unless group 0 knew the group under another name |
| `restore` needs an empty store | Losing one group of four would have rolled back the other three | It fills only the groups that are empty |
| A backup refuses to replace the only copy of lost places, by the store's name | The name is group 0's, which was not lost | Group 0 notes the time whose places were lost |
| "The store is out of reach" is one flag | With it set, boxes check in with peers and grants are not looked up. One dead group would have done that to everybody | It is a set of slices |
| A node has 75 reports out at most | Reports for a dead group would fill that window | They wait until the group is back |
| Nodes give orders back to a store with a new name | A group that is made anew owns nothing when a node first meets it. Its slices come later, and would have looked like a mass unblock | A node remembers the name for each slice, and gives back before it believes a group that has gained any |
| A tombstone lies beside its subscriber | It lies under a hash, so mostly in another group | The search for the buried reads every group |

Two other ways to know that a group is whole were dropped. Asking group 0 at each new viewing puts it
back on the path of every start. Trusting the node's own copy of the catalog is a race: the node may
hear of the emptied group before it hears of the emptied catalog.

## What a tester found

| Find | Cure |
|---|---|
| With one listed group not started, nodes with the new file served nobody, as no group gets a deed until all answer | A group 0 with places and no deed goes on as the only one |
| Group 0 was lost, and restored by the file from before the split. It took every place, beside groups with newer ones, and nobody announced those again | The others look at group 0 every second, and announce themselves. A restore of a split store's backup waits 5 s for that |
| One save through the API, which gave no anchor, made a lost group "not empty", so it could not be restored | The API's saves need `whole` too |
| `status` and the change of keys passed by a file that lacked groups, whatever their state | Both refuse such a file |
| `records` left out a lost group's bills, and said nothing | Readers refuse such a group |
| A purge erased a film under a paused player whose group was lost, once the access nodes had restarted, before a restore and after it. Only group 0 gets the mark of a restore, so the store passed for one that has every grant, and the servers' witness was thrown away | A purge, and the end of `--keep`, refuse while a group is lost. Afterwards they go by the latest making or restore of any group, of which group 0 has a note |
| A new group was emptied once before it had subscribers. A rebalance filled it, and it then counted as lost, since group 0 knew its first name | A group whose deed gives it no slice has lost nothing, and whoever deals slices first has group 0 note its present name. Noting a name only once the group has slices was rejected on paper: a loss just after the move would go unseen. Leaving the note to the guards would race with the move |

## Measured

Real processes on one machine, while compilers shared it. Each row ran once, with four groups for
viewers, 16 servers and 12 access nodes. Four fifths of the boxes reboot within 30 s, and 12 s into
that the machine with most leaders is killed for 45 s.

| Cores | Viewers | Saves a second | Their wait: median, p99, longest | The store's cores | Lost |
|---|---|---|---|---|---|
| 12, shared by all | 10,015 of 15,000 | 7,000 | 93, 485 and 2,204 ms | 4.3 | None |
| 6 for the store, 6 for the rest; with later tuning | 6,000 | 9,600 | 109, 2,113 and 5,480 ms | 3.5 | None |

Neither run kept every promise, and neither is of the size that was aimed at: 30,000 viewers and
25,000 saves a second. In the first, nodes were short of processors and refused a third of the
viewers. It broke isolation once and refusal eight times.

In the second, the p99 was 315 to 346 ms in every 10 s, through the reboots too, but for the 10 s of
the kill, when it was 4.4 s. Nodes and boxes then went from 3.8 of their six cores to 5.4, and **3,719
pictures stalled** within 7 s. So a machine's death costs the nodes processor time at a bad moment.
Whether that is the repeated saves, the new connections to five groups, or the directory that is read
again was not profiled.

A shorter run of the second kind was then made once with each number of groups. **At this load four
groups came through the kill far worse than one:**

| Groups for viewers | Saves: p99, longest | Stalls | Promises |
|---|---|---|---|
| 4 | 3,941 and 7,871 ms | 5,271 | Isolation and refusal broken |
| 1 | 645 and 1,814 ms | 0 | All kept |

[Later runs](friday-with-groups-and-the-governor.md#when-a-machine-of-the-store-dies) showed that one group stalls viewers at a kill too.

## Left as it is

- If the other groups are down while group 0 is restored by a file from before the split, both hold
  the subscribers. `kvod status` then fails, and says what to do.
- A group that is slow, but still in touch, shares a node's window of reports with the others. Saves
  and resumes share nothing.
- The date comes from group 0 alone. Nodes count on without it, but `block` and `forget` need it.
- After a move, a node gives back every order of that slice which the new group lacks. So a node
  that was off for over a week can bring back a block of somebody who was unblocked and forgotten.
  A restored store has the same gap.
- The simulator elects in each group, but does not hand leaders back, or move slices.
