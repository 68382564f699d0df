# Repeats and trials undid decisions about protection

Found by a model, as a tester of [the stored decisions](decisions-are-stored.md), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A repeat with a trial's CPIX file gave the vendor's key to every app again | A file was applied whenever it differed from the film, and only its keys' ids were noted | The film notes the whole offer, and each is applied once. No ingest turns ClearKey back on |
| A film of 4.0.0 stayed clear at its studio's first call, after a trial | A package that asked for nothing was never noted, so `unprotect` answered every possible call | It is noted. A film with no sidecar has no call to answer |
| The upgrade's repeat of `--cpix` undid an `unprotect` of 4.0.0 | The unknown option was taken for a plain `--protect` | It is stored as unknown, and the first option counts as its repeat. Ingest says that the film stays clear |

**Tests.** `Decisions.NoIngestBringsBackATrial*`, `Decisions.ATrialDoesNotAnswer*`, `Decisions.TheKeysThatTheFourthRelease*`.
