# Disks that came late just after an ingest left no sign that they had held the film

**Found by:** A model, running the earlier finds again on the last code.

**How it showed.** The old script for late disks showed its bug again, once, on a busy machine. The servers were stopped just after an ingest, and started on bare mount points. A second ingest exited 0. With the disks mounted the title was lost, though the three copies of its first edition were still there.

**Cause.** Ingest refuses while a server's record says that the film lay on a disk that is away. Servers write those records up to half a second after a film lands, and ingest did not wait for that. Our own test of late disks waited for the records before it cut the power, and so hid it.

**Fix.** Ingest lists a title only once one server's record has it, or after 10 s.

**Wrong guess.** We took it for a regression in how ingest knows a file again. The script passed twice more on the same program, which pointed to a race.

**Cost.** An ingest of one film takes up to a quarter of a second more. That is from the code, and was not timed.

**Test.** `test_a_disk_is_on_record_as_holding_a_film_by_the_time_that_it_is_listed`. It failed in one of two runs without the fix.
