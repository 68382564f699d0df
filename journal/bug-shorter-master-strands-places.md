# A shorter master stranded places and bookmarks

Found by a model, as an independent tester of 2.0.0.

**How it showed.** The film was listed at 101 s of 60, its bookmark could not be removed, and a player that began at 0 and quit was recorded as lost.

**Cause.** The box and the node both passed over a frame beyond the end, even in a removal. For a distant player the box sent the old place back, and the node dropped that save with the ending in it.

**Fix.** A removal may name any frame, and the list shows such a place as the end. The box no longer sends a stored place back: the store compares the two.

**Cost.** None that is known.

**Test.** `Saves.AShorterMasterStrandsNoPlaceOrBookmark`.
