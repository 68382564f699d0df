# Saves and resumes waited long after the store was back

**Found by:** A model, measuring what the fixes to the store had cost.

**How it showed.** With all three members killed at Friday's load, the longest save took 12 to 19 s, where 2.0.0 took 6 to 7. A resume waits only 15 s.

**Cause.** We had guessed at the replay of two logs. A trace at a quarter of that load, on three cores, showed the store serving after 3 s. The rest was the backlog. A node serves its newest requests first, so the unlucky wait until all of it has gone, and resumes waited with the saves.
Boxes that ask again turn to other nodes, whose guesses at their values are stale. So nearly every save began with a swap that failed, and since [the second word](store-second-word.md) each of those was read back from another member too.

**Fix.** While over a fifth of a node's guesses are stale, it reads a batch's keys before it swaps them. One member's word will do, since the swap tests it, and the swap is confirmed as before. Resumes have first call on half of each batch.
In that trace, the longest save of three cold starts fell from 10.9, 6.7 and 9.7 s to 5.8, 4.2 and 4.4 s.
At the full load, on a quiet machine, it took 10.4, 8.7 and 9.5 s, and the longest resume 6.2, 5.6 and 6.0 s. In turn with those, 2.0.0 took 7.0, 7.2 and 6.7 s for a save.

**Cost.** While guesses are stale, a batch whose guesses were right takes one more round trip.

**Test.** `Backlog.OfKeysThatAnotherNodeHasChangedTakesOneWriteForEachBatch` and `Backlog.OfSavesHoldsUpNoResume`.
