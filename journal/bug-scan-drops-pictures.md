# Scans of films with long groups lost pictures

Found by a model, as an independent tester of 2.0.0.

**How it showed.** With groups of 1 s, 49 pictures of 83 came, unevenly, with no gap named.

**Cause.** The node charged each picture 0.45 of a block's length, against an allowance of one stream.

**Fix.** It charges 0.216 s, whatever the block's length.

**What did not work.** The test's node first still lost pictures, because the fixture's were twice the size that ingest allows.

**Cost.** None that is known.

**Test.** `LongGroups.AScanShowsEveryPictureInABoxOfAnySize`.
