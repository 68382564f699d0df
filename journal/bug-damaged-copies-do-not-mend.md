# Copies that had every byte between them did not mend

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** A damaged copy on a read-only disk was never lent. A film with a bad header here and a bad index there stayed lost.

**Cause.** The first kept the name of a whole film, and only partial ones were lent. `find_index` wanted both ends from one copy.

**Fix.** A server lends whichever file it has, and renames it once the disk allows. Each distinct header is tried with every copy's index.

**Cost.** Nothing.

**Test.** `ADamagedCopyThatCouldNotBeRenamedIsLentAllTheSame` and `AHeaderAndAnIndexMayComeFromDifferentCopies` in keeper_test.cpp.
