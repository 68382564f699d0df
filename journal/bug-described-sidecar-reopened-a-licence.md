# A described sidecar reopened a licence

Found by a model, as a tester of 4.0.0. A renewal was applied by `titles describe`, and the licence later ended by hand. The next ingest opened it again.

**Cause.** `describe` noted nothing of its sidecar.

**Fix.** It notes the sidecar, its window and each label, so that a mended summary is no news either. See [the design](decisions-are-stored.md).

**Test.** `Decisions.ASidecarThatWasDescribedIsNoNewsEvenWithAMendedSummary`.
