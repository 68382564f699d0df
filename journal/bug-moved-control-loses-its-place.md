# A control went to the back of the queue when its box moved

**Found by:** A model, checking from a history that a full hub serves its controls oldest first.

**How it showed.** In the full `storm-then-failure`, 593 jumps waited over 20 s, and up to 26 s. Every one had waited on the node that was killed. No other waited over 17 s (simulated).

**Cause.** A node dated a control from when it first heard of it.

**Fix.** A box says how long its command has waited, once that is over a second. A node believes that of the first control of a box that has come from elsewhere, and of no other.

**Cost.** Those who have not moved wait longer: the longest wait in that storm is now 19.7 s. A modified box can go to the head of the queue once in each move.

**Test.** `FullHub.ServesControlsOldestFirstThoughTheirBoxesMove`.

**Still open.** In `hard/storm-then-failure` the longest wait is 24 s, where it was 27. Its four nodes of 280 streams can carry 827 with one down, and a stream with repair for each of its 1,011 viewers would take 1,150.
Until a node has failed, that room is kept, and a jump waits for another viewer to merge or leave.
