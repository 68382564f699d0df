# When a drive died, its node went on believing that it held the film

**Found by:** A model, in the swarm's evening 820058.

**How it showed.** A lone node's drive died as a crowd began to jump. 143 viewers had no picture 5 s later, and gaps went on to the end, while the servers had leased 20 of 465 streams.

**Cause.** A grant notes the film that it counts on as held, until the title is next regrouped. For a title on flash that is the rest of the film. If the drive died in between, which is up to a second, those notes stood. All the title's viewers were then served from a buffer that had nothing, and lived on fetches.

**Fix.** A title that leaves the flash holds nothing.

**Cost.** None. The evening keeps every promise, and its longest control takes 3 s (simulated).

**Test.** `DeadDrive.LeavesNoFilmThatTheNodeOnlyThinksItHolds`.
