# A large title stalled soon after its opening in a busy street

**Found by** a model, on real processes: in a nearly full service group, about one opening in a hundred of a title of three streams stalled, with no fault, loss or key.

**Cause.** Film that no lease pays for, such as a box's copy of a shared block, waits for the group's spare. Each of a node's lanes had an equal part of that, which was less than the title's rate.
The tester had guessed so. The same street, simulated, stalls on 12 seeds of 13 with three lanes, and on 1 of 8 with one.

| Option | Seeds with a stall or gap | Verdict |
|---|---|---|
| Deal the spare out by the lanes' backlogs | Not built | The head would walk every viewer ten times a second, and still be 100 ms late |
| **All lanes draw on one clock** | 6 of 16 | Kept. It costs a lock for each train that is paid from the spare. A node with one lane sends as before |
| That, and film that is shown within 1 s may overdraw the spare by a second | 3 of 16 | Not kept: it cures only half of the rest, and spends room that the group may not have |

**Test.** `Lanes.OneMayUseAllOfAServiceGroupsSpareAndTogetherTheyUseNoMore`.

**The rest** came 3 to 4.5 s into the film, and lasted up to 0.7 s: on real processes, in 3 of 305 openings. We first took them for starts that wait their turn, and then for slow starts that lose their stream's lease.
A count of the copies, by cause, showed neither. A line of 8 streams may ride two streams of this title, but hear only one group. The second stream of a merge came as copies, at 3 streams, from a spare of 2.

| Simulated | Seeds of 16 with a stall or gap |
|---|---|
| Nothing | 7 |
| A viewer does not merge until its slow start has ended | 6 |
| Its title is not regrouped until then | 5 |
| **Without ample room, no route has more streams than its line hears groups** | 0 |

**Test.** `ServiceGroups.ALargeTitleOpensWithNoStallInOneThatIsNearlyFull`.
