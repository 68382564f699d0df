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

**Still open,** as `ServiceGroups.ExpectedToFail*` shows. The stalls that are left come 3 to 4.5 s into the film, and last up to 0.7 s. They were not traced.
Run once on real processes, 3 of 305 openings stalled, for 0.5 s at most. That is as often as before, when the stalls lasted up to 1.8 s.
Starts may take four fifths of the spare, which leaves less than such a title's rate. A start that also leased the copies, until its box has joined, would be the thing to try.
