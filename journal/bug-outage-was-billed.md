# An outage was billed as film sent

Found by a model, as a tester of 4.0.0, on real processes. With the film's only server dead for 60 s, a viewer who saw 12 s had `sent_s` of 69.

**Cause.** The meter counted the time for which play was granted. An interrupted box's play is granted though the node has no film to send.

**Fix.** The sender counts each block of play that leaves for a box, by unicast or to a group that the box hears. Blocks that a box pulls count too. The bill is the lesser of that film and the time of play. So a lead, or film fetched ahead for a merge, is still not billed in plain use.

**Test.** `Outage.OfEveryServerIsNotBilled`. Before the fix it billed 49.9 s for 12 s seen.

**Not built.** Stopping the meter when a box says that it is interrupted would let a modified box watch for nothing. Asking whether the node's buffer holds the viewer's block fails on a small buffer, which evicts a block once it has been sent. Counting blocks alone would bill the lead of every jump.

**What remains.** Film that left ahead of the picture, and was never shown, can be billed during a later outage. It did leave.
