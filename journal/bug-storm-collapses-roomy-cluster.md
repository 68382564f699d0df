# A rewind storm froze access nodes that had room for it

Found by a model, as an independent tester of 2.0.0.

**How it showed.** 2,000 of 2,400 viewers went back within 10 s on real processes. Nearly all had stalls and gaps, and play had not recovered 45 s later. A second tester showed the same with one node (`rewind-freezes-the-node`). `simulate` passed both, since its processors take no time.

**Cause.** While a crowd's film is being fetched whole it is held in hundreds of pieces, and `Sources::choose` gave every viewer every piece. One pass over the title took 350 ms and was repeated after 125 ms. The node missed its heartbeats and beacons, so links fell and boxes fled, and each of those caused more passes.

**Fix.** A film that is to be kept whole gives a viewer its held pieces only once they cover all that the viewer lacks. That alone let 6,000 of 6,400 rewind, and a node be killed, with every promise kept. The rest is bounded too. A viewer looks at no source that has passed the blocks it lacks, and at 100 at most for a patch. The policy counts its work; titles and requests each get 5 ms of a turn, and a title rests for eight times what its last pass took. The count is written to the history, and the checker fails a turn of over 100 ms.

**What failed, and wrong guesses.** The first timings, by the wall clock on a shared machine, said 130 ms for passes that took 40 ms of processor. A profile had no single hot spot once the first condition was in: requests, each of which lists the title's sources afresh, took as long as the passes. Slicing one pass over several turns was given up, since feeds and holds are worked out from all of a title's viewers at once and events in between would make them wrong. So one pass still grows with a title's viewers on a node: about 50 ms for 6,000 on a film that does not fit whole.

**Cost.** The tester measured 3% more server streams in the storm. In a storm on a film that does not fit whole, the longest control went from 172 ms to about 370 ms (planned).

**Test.** `tests/test_storm.py`, on real processes; `tests/scenarios/hard/rewind-freezes-the-node.toml`; `Turns.ACrowdThatIsAnsweredAtOnceIsGrantedOverSeveral`; `Check.BudgetCatchesATurnThatWouldFreezeARealNode`.
