# What a recorder cannot know

These known issues take more faults than are promised, and for the first two we see no cure. An engineer (a model) wrote the arguments from the code, and ran nothing for them but the tests that are named.

## A wrong clock, with no store member in reach

**The issue.** Such a recorder listens only to orders that are due by its own clock, so it can miss one. If its machine reboots, and its clock is also set, before it has stored what it heard, that is misdated: `ASpool.ExpectedToFail*`.

**Faults that it takes.** One member that answers is enough to tell the date, if the recorder's clock agrees, and two are if it does not. A recorder that is running counts on from the last date. So a picture is lost only if two members are out of reach, and a recorder restarts, and its clock is wrong, and its twin also fails or has all the same trouble. That is at least five failures, where one is promised.

**Nothing can tell.** After a reboot, the machine's clock is the recorder's only witness of how long it was off. A feed carries no date that must be right. An order for tonight, with a clock that is a day behind, looks just like an order for tomorrow.

| Weighed | Why not |
|---|---|
| Listen to every order on the disk | An order of next week would fill the spool, and push out the one that is due |
| Ask the servers for the date | It would help where they have kept running. It adds a second source of dates, for a case of five failures |
| Note the clock's error in the spool once it is known | A recorder that has the date stores its backlog anyway. The bug needs a reboot before that |

## A voter with an old copy of its disk

**The issue.** A block can be chosen twice if one voter is back with an old copy of its log, a second never had the block, the third is away, and a recorder has not seen it stored: `Seat.ExpectedToFail*`.

**Faults that it takes.** All three servers have failed, each in its own way, and a recorder has too. One failure is promised.

**Nothing can tell.** The two that answer have the very bytes, and say the very things, that they would after a plain restart with the block never chosen. Only the third knows. To wait for it without limit would halt every recording in which one server restarts beside one that is dead, which takes two failures and not four. [A vote needs a seat](a-vote-needs-a-seat.md) has the options.

**What is bounded.** A recorder that has restarted waits two minutes for the third. Since [mends](a-gap-is-mended.md), the ordinary edition asks every voter about each flawed block, and takes the fullest. So if the third is back by then, and still a voter, a slate that was chosen second does not replace its pictures.

## What a mend does not reach

Each of these could be cured, and none was tried.

| Case | Faults that it takes | A cure |
|---|---|---|
| Each recorder has another part of one block, and one of them is away. As many pictures as the smaller part has are lost: `Trail.ExpectedToFail*` | A dropout on each path, within half a second | Decode both chunks, and encode a third |
| A backlog of over 512 MB of pictures is cut in memory, though the spool may have up to twice that | Two servers away for 11 minutes at 6 Mbit/s | Let the cutter read the spool as it goes |
