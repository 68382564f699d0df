# A small, full server lowers its own capacity with no fault

**Found by:** A model, as an independent tester of the fixes for 3.0.0. It is still open.

**How it shows.** Three servers of 30 streams at 100 kbit/s feed 16 access nodes. In simulation one's capacity falls to 2 streams, and viewers have gaps, on 2 seeds of 3. The tester's one run on real processes did not show it.

**Cause.** Probably the link meter: on so thin a link one packet takes longer than the 3 ms that it takes for a queue. Only the fall in capacity was traced. It grew much worse at about the time that trials came to be judged by the film that is asked for again.

**Cures.** None was tried.

**Test.** `test_small_servers_with_many_nodes_keep_their_capacity`, which is expected to fail.
