# A running ingest took a newer window away

**Found by:** A model, as an independent tester of the fixes to 2.0.0.

**How it showed.** A library's ingest put back the sidecar that it had read at its start, over a closed window that another ingest had applied since.

**Cause.** The sidecar was sought again only when an asset was made.

**Fix.** It is sought again inside any change to a title's window. To do so for every film would read a flat library's packages once for each of them.

**Cost.** A window that is taken out of a sidecar during an ingest still applies until the next one.

**Test.** `test_an_ingest_that_began_earlier_leaves_a_newer_window`.
