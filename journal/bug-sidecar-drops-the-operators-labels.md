# A later sidecar took away the operator's labels

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** A film was ingested with `--label premium`. A sidecar that only extended the licence took that away, and its subscribers were refused.

**Cause.** A sidecar with any label replaced them all. The earlier cure noted which labels were a sidecar's, but used that only when the next had none.

**Fix.** A sidecar replaces only the last one's labels. `titles label` takes the whole list, so a sidecar's label that is repeated there stays the sidecar's: otherwise an old `PG` would outlive a new `R`.

**A wrong turn.** At first `titles describe` kept the operator's labels too, and a test was changed to expect that. But one who describes a film as `premium` means to close it to `basic`, as that did in 2.0.0. An earlier tester's script caught it. Only ingest keeps them now, and the test is as it was.

**Cost.** 2.0.0 did not note who gave a label. For its titles, the first sidecar with labels still replaces them all, since keeping one that the distributor withdrew would open the film to the wrong people.

**Test.** `test_a_new_sidecars_labels_leave_the_operators_own`.
