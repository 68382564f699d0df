# The upgrade forgot `--clear` after a `describe`

**Found by** a model, as a tester. Under 4.0.0, a package that asked for encryption was ingested with `--clear`, and `titles describe` applied a later revision. After the upgrade and its ingest, the next revision protected the film, though it asked for no more.

**Cause.** The library's package was outdated by the described one, and an outdated package noted no answer.

**Fix.** A package that 4.0.0 answered is noted even if it is outdated. It still cannot call for protection.

**Test.** `Decisions.TheFourthReleasesClearIsNoted*`.
