# One viewing could take the gateway down

**Found by:** Models, by reading. The memory and the passes were then shown on real processes.

| What | Cause | Fix |
|---|---|---|
| An exception in one box would end the process. One in a player's own code left it hanging | Nothing caught on a bay's thread, and the workers only logged | `Slot::fail` logs it, counts it, tells the player and drops the box. Calls come to it through `Slot::use_box`, the network through `settop::Fuse`, and the player's side through `Tuner::attempt` |
| RTSP players at the end kept 5 to 24 MB each | A closed box is kept for its grant, and kept its film | A box frees its film when it closes. A household keeps no more closed boxes than it may have players |
| A spent or home-made pass entered a full gateway | Any readable grant was taken for a good one | A full gateway's boxes take no newcomer, so the node decides |
| The queue of openings had no bound | | It holds half a minute's worth, and then refuses |

Catching around the whole loop was rejected: it could not say whose exception it was, and would lose the rest of that turn's tasks.

**Cost.** A viewing that fails makes no last save, so it loses up to one interval of its place.

**Tests.** `AnExceptionOnEitherSideOfAViewingEndsOnlyThatOne`, `Fuse.GivesABoxThatHasThrownNothingMore`.
`test_memory_is_flat_over_thousands_of_viewings` ends 2,100 viewings in ten ways: the gateway had 20.0, 21.2 and 21.2 MB after its three rounds. None of this has run under ThreadSanitizer.
