# Tests that failed by chance

Runs of `make test` failed now and then, each time on another of its 716 timed tests, 20 of which ran at once on 32 cores.
We guessed that they had been starved. Each of those failures was a race, and a busy machine only made its window wider.

The method was to run the tests again at seven to eleven at once on eight cores, beside compilers, and to read the logs of whatever failed.

## One look is no verdict

`kvod store replace` probed the members once, for 0.5 s, and refused unless both others served. No member serves during an election.
The test killed the leader and gave the command twice. The first came before the election began, and the second usually did too.
An operator who moves a member that has just died meets the same refusal, and another test had hidden it by repeating the command.

**The command now refuses only for a fault that lasts 15 s.** Polling has a danger of its own. The rule trusts a waiting member's log only if the
old member is gone, and among many polls one answer may be late. So an old member that has answered once counts as there.
`kvod keys` had the same short probe, and now gives a member as long as any other node.

| Test, against the old command | Failed |
|---|---|
| The lost leader is moved again and again until there is a new one | 1 of 5, on a machine so starved that the election was often over first |
| A member restarts while the command runs | 5 of 5 |

The price is that a refusal takes 15 s.

## Damage must lie still

`AcknowledgesNoWriteThatOnlyItHasMade` flips a bit in a running member's database, and sometimes waited for two minutes for any effect.
bbolt copies its last leaf to a new page at each commit, and the guards commit more than once a second. The test read a file of over 20 MB to find the
record. If a commit came meanwhile, it damaged a page that had just been freed.

| Option | Why not, or the result |
|---|---|
| Pause the member while flipping | It may be paused between copying the leaf and writing it |
| Flip again until the damage shows | A freed page is soon used again, so the test could damage something else |
| **Write four pages of filler with the record**, so that its leaf is never copied again | 0 of 24 runs failed, for 3 of 24 |

Every test that flips a record now stores it so. They also took a record's bytes in the file for a commit, though bbolt writes pages before it commits them.
A member that was killed in between replayed its log, and had no damage. They now wait for a later write's bytes.

The first measurement of the cure failed 6 runs of 21. By our own mistake it had about a tenth of the processor time that it wanted, and the audit's
first page, of 8 MB, apparently never came in time. `await` now names its caller's line, which told the two failures apart at once.

## A slow test can be a bug

The test of a recording whose voter is removed usually took 49 s, and on the busy machine it ran out of patience. That looked like starvation, until the log
showed the restarted recorder taking just over 2 s for each block. That is how long a recorder that has heard nothing yields to its twin.

A look at the voters ended at the second reply, and a dead voter's failure counted as a reply. It always came first, so no look ever saw two holders.
With one server down, a restarted recorder fell ever further behind. **Only answers count now**, and it catches up in 3 s.

## A check and its write are one transaction

A recorder checked that the store had its order, and then listed the title. A listing that was on its way when the store was emptied would be
repeated into the new store, which then refuses its restore. The test empties the store just as the first recorder has listed the title, when the second is often in that window.
This was found by reading, after the wider form of the race had failed a run. The order is now a condition of the listing.

## A crash that came by chance

Two tests of the gateway failed minutes after a box's slots had moved from `std::vector` to Boost's `devector`, to spare some misses of the cache.
Boost 1.81 has an assertion that an insertion before the only element can break, and we keep assertions in a release.
So a box aborted if its second block came before its first, and took its gateway with it. The slots are in a vector again, and a unit test tries every order of the first four blocks.

## A fault that was too wide

The test of a slow flash drive delayed every `pread` of the node. Once the node's loop read its threads' clocks in `/proc` by that call, the test froze the loop, as no drive can.
The same delay now touches only the drive's files.

## How many at once

Four failures were starvation. A node that waits for a core refuses viewers, so two runs of 800 viewers refused 56 and 128 sessions. The second began beside six other tests' ingests.
A recorder ran 3 s late, so Shaka Player jumped. And a feed lost datagrams while a benchmark had probably used up the kernel's UDP memory, which network namespaces share.

Those tests cannot be made independent of speed, so they are given room. One timed test now runs to every two cores, where five ran to every eight.
`kvod run` claims four places and goes first, before the many tests that ingest. Tests with a live feed claim two. By the tests' own times, that takes the timed phase from 12.4 minutes to about 16.

Starting the longest tests first has nothing left to give: the run's last test ended 17 s after the one before it.

On two cores, one at a time, we ran the heaviest and the newest timed tests: eleven end-to-end files, the run of 800 viewers, and 20 of the store's tests. All passed. The whole of `make test` was not run there.
