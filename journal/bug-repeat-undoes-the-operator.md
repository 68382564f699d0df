# Ingesting a library again undid `describe`, `retire` and `rename`

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With no file changed, an ended licence was open again, a retired film was back, and a renamed one was published twice.

**Cause.** Ingest knew a film only by its name on view, and applied its sidecar every time.

**Fix.** A title keeps its earlier names, and checksums of the last sidecar and `--label` that ingest applied. Half of its id was already a hash of its master, so one short range of keys finds its titles. For a title of 2.0.0, the first `describe` or `label` takes the checksums from the title as it is.

The master alone will not do: one file may rightly be published under several names.

**Cost.** A repeat reads the masters of renamed and retired titles through. A retired film is ingested afresh only once it is purged.

**Test.** `test_ingesting_a_library_again_undoes_nothing`.
