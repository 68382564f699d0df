# A film that 1.0.0 made wrongly could not be made again

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** `ingest --replace` said "already there". Also, a folder of 1.0.0 whose sidecars name its films was published a second time.

**Cause.** A master's hash was taken to mean the same asset, whichever release had made it. 1.0.0 named films after their files.

**Fix.** A title says which revision of ingest made it, and `--replace` makes an older one anew. A title is also known by its file's name, which covers one that gets its sidecar later too.

**Cost.** The first `--replace` of an old library encodes all of it.

**Test.** `test_the_films_of_earlier_releases_are_known_again_mended_and_brought_back`.
