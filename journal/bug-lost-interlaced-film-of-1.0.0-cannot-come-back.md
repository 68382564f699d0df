# A lost interlaced film of 1.0.0 could not come back

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Ingest refused it for its frame rate, and advised what would lose its positions.

**Cause.** 1.0.0 made 25 frames a second of what now gets 50, and positions are frame numbers.

**Fix.** The same master, or an interlaced one at twice the rate, is made at the old title's rate, and the change is listed. Any other is refused before the encode rather than after it.

**Cost.** Such a film keeps the motion that 1.0.0 gave it.

**Test.** `test_the_films_of_earlier_releases_are_known_again_mended_and_brought_back`.
