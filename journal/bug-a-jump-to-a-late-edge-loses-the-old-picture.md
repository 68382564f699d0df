# A jump to the edge of a late recording loses the old picture

**Found by:** A tester (a model), in the record check, when the machine's disk was slow. 4.0.0 does the same.

**How it showed.** A viewer 20 s behind the air pressed "live" while both recorders, or two of the three servers, were paused. The jump did not take effect, which is right. But the old picture stood for 1.8 s, and then had 48 to 108 frames of gaps in 10 s, on film that was stored. Neighbors who pressed nothing played that film whole.

**Cause, by reading.** The live edge is worked out from the date, and a server leases a stream whether or not it has the blocks. `Starter::play` drops the viewer's old streams as soon as the new ones are leased.

**Not cured, and no cure was built.** A server could refuse a lease that begins beyond the blocks which it shows, so that the jump waits with its picture. But a stream of a sound recording is also leased ahead of its film, and a failover at the edge needs that lease at once. Telling these apart means a new message from servers to access nodes, and a simulator whose recordings can run late. That was too large a change to make just before a release. The gaps are named, and no stored film is lost.

**Test.** `test_the_picture_goes_on_while_a_jump_waits_for_a_late_recording`, which is expected to fail. It failed four runs of four, near frame 150 of over 500 that were stored.
