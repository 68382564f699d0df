# One full disk put two copies in one rack

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With three racks of two, a third of the films got no copy in the full server's rack, though its neighbour was empty.

**Cause.** Stand-ins were the next in a ranking in which the full server had used its rack's turn.

**Fix.** `Directory::keepers` and `place` rank again without the servers that cannot take the film. Beside such a server surplus copies were never deleted either, since the keepers outnumbered the holders; now three verified holders are enough.

**Cost.** Nothing.

**Test.** `AServerThatTakesNoFilmsLeavesItsRacksTurnToTheNext` and `ASurplusCopyGoesBesideAServerThatTakesNoFilms` in keeper_test.cpp.
