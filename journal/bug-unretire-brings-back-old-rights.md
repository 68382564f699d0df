# An earlier edition came back with its old labels and licence window

**Found by:** A model, as an independent tester.

**How it showed.** A film was replaced, and its licence was then ended and its labels changed. The operator retired it and unretired the earlier edition, which opened as it had before.

**Cause.** `unretire` raised the edition's versions above those of the others, but kept its values.

**Fix.** Labels, window, description, poster and copies belong to the film, as they do in a replace and a restore. The edition takes each from wherever it was set last. It keeps its own name, by which the operator asked for it. If its master lies elsewhere it keeps its note of what ingest last applied too: without that, the next ingest took its old sidecar for a new one.

**Cost.** After a replace with a wrong sidecar, going back keeps that sidecar's word until `titles describe` or an ingest. What was set on an edition that has since been purged is gone with it. Editions that 2.0.0 retired have no versions to compare.

**Test.** `CatalogTest.AnEditionThatIsPutBackOnViewKeepsItsName…`.
