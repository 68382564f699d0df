# A cluster file that named one member rightly stopped working

**Found by** a model, as an independent tester of the fixes to the store. It was never released.

**How it showed.** With two wrong addresses in its cluster file, every command ended "no two members give the same answer", unless a member had once been moved.

**Cause.** [A second member must confirm each answer](store-second-word.md), and a client took the guard's word for the members' addresses only after a move. Until then one member had been enough.

**Fix.** A client takes that word as soon as the store exists.

**Cost.** None.

**Test.** `Upkeep.AClientThatKnowsOneMemberFindsTheOthersThoughNoneHasMoved`.
