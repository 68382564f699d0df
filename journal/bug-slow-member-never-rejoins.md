# A member that was short of processors did not rejoin

**Found by:** A model, running `bad_disk_bench flips` on a busy machine.

**How it showed.** In three runs of four the store was not whole within 120 s, and nothing was lost. It showed again with three stores and eight busy loops on one core.

**Cause.** The returning member's log showed five copies in two minutes, and no start. Before and after each copy it asks the others how they are, and gave them 500 ms for a new connection and the answer. One late answer sent it back to the start.

**Fix.** Those requests get 1 s, and up to 4 s while the tries fail, as the guard's others do.
That does not make a starved store quick. With three on one core and no loops, rounds took up to 107 s, and one passed 120 s while a damaged etcd crashed and rejoined, which it does three times before it is copied afresh. The benchmark's own polling makes up to 120 new connections a second meanwhile.
With four stores on three cores, 200 flips then lost nothing, and each round was whole within 50 s, half within 13 s. Nor did 40 torn sectors, 12 hung disks, or 97 power cuts lose anything.

**Cost.** A member that waits beside a paused one looks again every 4 s, where it did every second.

**Test.** `OneBadMember.ThatIsShortOfProcessorsRejoinsAllTheSame`.
