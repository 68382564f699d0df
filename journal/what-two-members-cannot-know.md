# What two members cannot know

Two limits of the store were listed as bugs: a cold start needs all three members, and a resumed snapshot of a member's memory can lose a save. A model looked for cures, and found none. The tables are reasoned. One idea for each limit was also tried on real members.

Call the members A, B and C. A is absent, and B and C must decide whether to serve.

| History | |
|---|---|
| Harmless | C stops or is cut off. Then B and A do. B and C come back |
| Harmful | C stops or is cut off. B's snapshot is taken. A and B acknowledge a save. A stops, and B goes back to its snapshot. B and C come back |

B and C have the same bytes in both, so any rule that lets them serve in the first loses the save in the second.

## A cold start

The store promises to survive one disk that was rolled back, so it must wait in both histories.

| Idea | Why it fails |
|---|---|
| A mark of a clean stop | The snapshot may be of a clean stop too |
| Each keeps on its disk the others' last log ends | If B stayed down while A and C ran, and C then went back, both still agree |
| Acknowledge a save only once all three have it | Saves stop whenever any member is down, which is far more common |
| A fourth party that remembers the log's end | Each save must wait for it, so it is a fourth member |

**Tried:** two waiting members that both have a log compare theirs, as if the absent one had an empty folder. It took five lines in `next_move`. In one run of each history, the two served the save in the harmless one, and answered that it did not exist in the harmful one. The change was dropped. `Rejoin.ExpectedToFail*` stands for the wait.

## A snapshot of memory

Here the guard goes back with its etcd, which can vote before the guard has run at all.

| Idea | Why it fails |
|---|---|
| The guard notices a jump of its clock | The clocks are in the snapshot, and are set right only later |
| The others notice that B's count of heartbeats went back | C, which was cut off, never saw a later count |
| C stops once it has heard nobody for a while | A paused C cannot, and a short cut still passes. Each cut followed by one crash would also need all three |

**Tried:** whether a client could tell, by remembering the last revision that it was given. `ResumedSnapshot.ExpectedToFail*` plays the harmful history. Other clients' writes take the store past that revision, with the save still missing, so this check was not built.

While A is there, it does no harm: `OneBadMember.ThatGoesBackInTimeBehindItsGuardAnswersNothingOldAndLosesNothing` runs a follower's etcd on an old disk with no guard. That stands in for a snapshot of memory, which the tests have no way to take.
So a loss takes the snapshot, a member that missed the save, and the absence of the third, all at once.
