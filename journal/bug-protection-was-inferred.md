# Protection followed what had been seen

Found by a model, as a tester of 4.0.0. A package that asked for encryption stayed clear after the upgrade or `titles describe`, and an older revision undid `unprotect`.

**Cause.** A seen package passed for `--clear`, and `describe` never read the call.

**Fix.** The answer is stored, and both commands use one function. See [the design](decisions-are-stored.md).

**Test.** `Decisions.APackageThatTheThirdReleaseTookIsStillAskedAboutProtection`, `Decisions.ADescriptionAnswersItsPackagesCallForProtectionAsIngestDoes`, `Decisions.AnOlderRevisionProtectsNothing`.
