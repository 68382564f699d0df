# Cheaper controls and landings

## The problem

A profile of storms found that a control costs an access node 2.5 to 3 ms, of which its head has 0.5. It also found three faults of the head: each start added about 33 holds, which every later try walked; one advance of a shared stream took 200 to 400 ms at 40,000 viewers; and a landing of guests held up controls.

The machine was crowded with other work, so waits that were run on it say little. Five runs of one failover, with each step switched on or off, had a p99 of 3.2 to 6.2 s, in no order. The figures here are processor time, or simulated.

## The roofline of a start

**Run** once under perf: 2,500 viewers at 6 Mbit/s, with 75 rewinds a second. These are the samples that the storm added.

| For each control | Measured | Least | From |
|---|---|---|---|
| The kernel, on lanes | 1.3 ms | 0.45 | 2.6 MB more are sent, at the same cost a byte as other film. The least is one copy at 6 GB/s |
| Parity of the first two blocks | 0.7 ms | Near 0 | A storm's starts fall on the same blocks |
| The lanes' own code | 0.8 ms | 0.2 | Short trains [beside groups](fewer-trains.md); 60 long ones would do |
| The head | 0.5 ms | | |

That page had put parity at 1%. It is a quarter of what a storm adds to the lanes.

## The steps

| Step | Alone |
|---|---|
| A lane keeps the parity of 256 blocks | **Run** once, as above: 0.15 ms of parity for each control, against 0.7. The lanes take 2.4 ms, against 3.0 |
| A start adds only the holds that are not there yet | **Simulated**, a pair of 12,000 that loses a node amid 6,000 rewinds: 85 controls over 250 ms, against 112 |
| A stream's riders are in a B-tree | 20,000 leave in 31 ms, against 573, and board in 37, against 214. A walk takes 0.85 ms, against 0.24 |
| With ample room, a guest's control waits for no other guest, and owed film does not stop starts | Not measured. Simulated, the pair never owes film, and its 85 are the keys pressed before the boxes had moved |

**The long advance** was the crowd changing streams. All its riders finished in one turn, and each was erased from the front of an array.
The dearer walk is 2% of the head at 20,000, since a crowded stream rests between walks.

**Holds.** The first trial stretched any hold that overlapped the start's blocks, and had to trim what had left the buffer. Now a hold is lengthened only if all its blocks are the start's too, so the film that is held is exactly as before. A property test checks that, through evictions.

## What failed

- **A guest's control in place of its picture's request** saves a start, and had halved the slow controls in a run. Simulated, it raised them from 85 to 111, probably because it inherits a failover's slow start.
  It could also leave the picture with no film. So the picture still goes first, but at once, and the control follows in the same turn.
- **The intake as a sum** was not built. A feed begins and ends by the clock, so the sum needs a calendar, and the walk costs only 1.1 µs of a viewer-second's 27.
- The lanes' short trains are as they were. A rewinding box hears the group that it has left for 2 s, and only policy could put it in fewer.
