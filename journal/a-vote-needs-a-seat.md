# A vote needs a seat

**Problem.** A model that tested 4.0.0 lost recordings in several ways, none of them in Paxos itself. We had assumed who votes: three servers of the cluster file, for good, on whatever disk they had.
The bugs are in [voters that were assumed](bug-voters-that-were-assumed.md) and [late and lost disks](bug-late-and-lost-disks-of-a-recording.md).

**The rule.** A log votes only from the block at which a recorder has seated it.

- The first voters are seated at block 0 before the order has a format, when nobody can have voted.
- A later log is seated past every block that the other two have, and only if both answer. A block is proposed only once a majority has the one before, so any vote that this server has forgotten was for an earlier block.
- A seat names the reading of the file that was called, so it cannot land on a disk that was mounted meanwhile.
- Replacing a voter is the same as its losing a disk. The order gets a higher term, logs refuse lower ones, and the new server is seated as above.
- With two logs unseated, nothing proves what was chosen. A recorder that heard the block waits two minutes and then seats them, since it writes the same pictures. One that has only slates waits for `capture disks-gone`.

| Considered | Why not |
|---|---|
| List recordings in each disk's record, as the tester proposed | That tells a server to wait, but not how an empty disk or a new server may ever vote |
| No command: give lost disks up after some time | A late disk and a lost one look alike for any length of time, and the wrong guess publishes slates over pictures that exist |
| Take the seat from every log at a restart, which would also stop old disks | After a power cut nobody would be left to seat anybody, and one restart beside one absence would halt the recording |

None of these was built. The last leaves a bug open: an old copy of a disk has a seat, and votes on the eight blocks after its end. `Seat.ExpectedToFail*` shows it, and [a later fix](bug-restarted-recorder-wrote-slates-too-soon.md) narrows the harm.

**Wrong at first.** The first two were found by a model as tester, and the rest by reading.

- An order got its format only once two servers answered, and `capture stop` took an order with no format for one that had heard nothing. It erased a programme that 4.0.0 would have kept. Recorders now note in the order that they hold it.
- A spare recorder took a waiting order whether or not it could hear the feed.
- The term was a count, so a restore could give two sets of voters one term. It now has a random part.
- A block was called lost once all voters had seats, though a seat from a later block says nothing of it.
- Every roll call appended the order to the log while one voter was away.

**The model.** `src/film/capture/model_test.cpp` plays two minutes of a programme on four servers and three recorders. The logs, proposals, seats, bids and changes to the order are real; the loops that call them are the model's own.
With one failure at a time, and with outages of all servers, 1,000 seeds of each lost no block. With failures at once, 250 changed none. Old disks are played only one at a time.
Seven rules are broken on purpose, and each does harm. Two of them, the terms and the second witness, did none in 200 seeds at first. They showed once the network could split, and each seed drew only some kinds of fault.

**Cost.** A roll call each second for each recorder and recording. Logs have version 2, which 4.0.0 cannot read. A recording is listed only once two servers answer.
