# Late disks turned a recording into slates, and lost ones stranded it

**Found** by models that tested 4.0.0. The loss of two disks was a known limit.

| How it showed | Cause | Fix |
|---|---|---|
| After a power cut with late disks, slates replaced all 295 pictures that a viewer had seen | An empty log lacked nothing at block 0, so it voted. The server then kept the file that the mount had hidden | [A vote needs a seat](a-vote-needs-a-seat.md), and a log is opened anew when its path leads to another file |
| With two disks lost, the recording never went on | The empty logs could never catch up | They are seated at a later block |
| One block, damaged on all three disks, cut an export to 3 s of 25 | Finishing gave up at the first missing block | A block that is surely lost becomes a slate |
| While a server was full, each try at finishing sent the whole film again (read only) | Room was not checked first | Servers that take no films are not counted. This has no test |

**Cost.** If two disks are lost and both recorders have restarted, the operator must say so.

**Tests.** `test_after_a_power_cut_*` and `test_a_block_that_is_damaged_*` in `tests/test_capture_faults.py`, `Seat.*` and `LostBlock.*`. The wait of two minutes, after which a running recorder goes on by itself, is too long for the suite. It was run once, and the film was whole. So was one that 4.0.0 began and this version finished.
