# A hung read kept a server out after its disk was well

**Found by:** A model, by tracing `one-of-two-small-servers-fails`, which we had blamed on the room for a failure.

**How it showed.** One server's disk was slow for 30 s. When the other died 20 s after that, the first turned feeds down as full while it sent nothing, and boxes resumed after 8 s.

**Cause.** A server tests an idle disk by reading its latest block, but not while a read of that block is under way. That read had begun during the fault, and took a minute.
With that cured, five seeds of five still failed: every block whose read had hung was a hole for whoever came to it.

**Fix.** The test is repeated after 2 s. Any block is read again once the disk has answered a read that began 2 s later.

**A wrong guess.** We thought that feeds for later had filled the calendar, until the trace showed that nothing was leased.

**Tests.** `ReadAheadTest.ExercisesADiskThoughItsLatestReadHangs`, `ReadAheadTest.ReadsABlockAgainThatLaterReadsHaveLongOvertaken` and `test_boxes_resume_in_time_when_one_of_two_small_servers_fails`. The scenario failed on 9 seeds of 32, and now on none.

**Still open.** In builds with the cures of [full budgets](leaving-slack.md), seed 7 failed: the server's link meter fell to one stream while the disk hung, and stayed there. Those cures do not touch the meter.
