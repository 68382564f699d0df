# A gap is mended, and no wait gives a picture up

**Problem.** Three bugs lost pictures that a recorder had. Testers (models) showed each on real processes.

| What happened | Lost |
|---|---|
| A feed came by two paths 2.5 or 4 s apart, and [the shorter had a dropout](bug-shorter-path-slates-what-its-twin-hears.md) of 2 s. That is one fault | 53 frames |
| Recorders [stayed away with a backlog](bug-the-first-recorder-back-slated-its-twins-backlog.md) for 8 minutes, or for 2 if the store had been away too | The backlog |
| A feed dropped out for 12 s of 30 | Nothing more, but the title was listed and billed as whole |

**Cause.** Blocks are stored in order, and one that a viewer may have seen never changes. So whoever lacked a block had to choose between holding up all later ones and giving that one up for good. Five waits had grown around that choice, and each ended in a slate.

**The rule.** The choice is no longer for good.

1. A recorder goes past a block only once the servers have as much of it as the recorder has. If the live edition has less, it stores a *mend* beside that chunk, on a majority. `Trail` does this, with no clock or I/O of its own.
2. Each recorder that has had the feed notes in the order how far it has got. A title with a gap is finished only once all are past the last gap. Only `disks-gone` lets one off, and only one that is away.
3. The ordinary edition is made of the fullest version of each block.

Each cursor counts the live edition's missing frames so far, and names its last gap. So any recorder knows both from the latest block, and a recording with no gap writes nothing to the store and waits for nobody.

**What it deleted:** the notes of backlogs, the two minutes for a replaced recorder, the wait until memory was three quarters full, the list of bidders, a silent rival's 30 s, and a latecomer's two minutes for a better bid.
Two waits remain, for the live edition's sake alone: 10 s for a recorder that has more of a block, and 30 s for one that may have an earlier start. After the second, the title begins early enough to leave room for that start.

**A longer path.** Mends alone did not cure the first bug, by reading. The later recorder went past each block before it had heard it, and took its own pictures for a jump of the clock. Cursors now have a hash of each picture. By those, `PathMeter` finds how late this recorder hears the title, and the cutter lives so much later. Its bids then tell the other that it has yet to come to a block, so the live edition is whole too, up to about 10 s of difference.
It takes the least of a minute's samples, since a recorder that was held up has late ones for a while. It measures against the title's air time. Against the writer's arrival, a wrong estimate would confirm itself once this recorder wrote.

**A feed that was only held up** is all in the live edition, after a gap. A recorder that comes later sees those pictures as on time, and mends the gap with them. So the splice drops the mends from the picture with which the live edition goes on, and a whole run if it adds no picture. Timestamps would not do for that, since a restarted encoder repeats them.

| Weighed, and not built | Why not |
|---|---|
| Wait for ever at the first missing block | The edge stalls until an operator comes, and the waiting recorder's memory then loses the new feed |
| Publish the ordinary edition with its gaps, and again when a disk returns | A second copy of the film for each return, and an export in between passes for final |
| Keep mends on the recorder until the end | Its disk would be their only copy for hours |
| Let servers give viewers the mend | Boxes repair a block from any server, and would mix packets of two chunks |
| A second cutter that reads the spool for mends | The spool must then keep each gap, and a backlog is decoded twice |

**Costs,** as planned.

- If a recorder dies for good and the title has any later gap, even at its end, it stays `finishing` until `disks-gone`. It can be watched meanwhile, and `kvod status` says why. `--keep` waits too.
- Where viewers at the edge once stalled for a backlog, the live edition now has a gap, which those who are watching it keep.
- While only the longer path has the feed, the edge is late by the difference.
- 8 bytes a frame in each cursor. Each server asks its peers for new mends every 10 s. A recorder writes to the store every 3 s during a gap.
- A restarted recorder reads the last minute's cursors, where it read two.

**Left.**

- [Three cases of several faults](what-a-recorder-cannot-know.md#what-a-mend-does-not-reach) still lose pictures.
- [Two losses that took one fault each](a-block-is-passed-on-proof.md) were cured later.

**Tests.** `Trail.*` runs real cutters, trails, bids and a log in virtual time, on 24 seeds of paths, dropouts and absences; 40 were run once. `Duty.*` has the accounts. On real processes: `test_a_dropout_on_the_shorter_of_two_paths_costs_no_picture` and `test_a_title_with_a_gap_waits_for_each_recorders_disk_and_says_what_it_lacks`.

**One test changed.** `test_recorders_go_on_without_a_voter_that_has_left_the_cluster_file` leaves a recorder dead, and its feed ends before its order. It expected the title to be finished with no word from the operator, which this rule forbids. It now waits until the one recorder has stored every picture, says `disks-gone`, and checks the same pictures.
