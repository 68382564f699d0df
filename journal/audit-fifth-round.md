# A fifth audit, and the cures that broke something

All testers were models that had written none of the code, and worked on real processes. [The list of bugs](bugs.md) has a page for each find that was worked on, and
[the page of known issues](../docs/known-issues.md) those that are open.

## What was found

| Looked at | Finds |
|---|---|
| The code after [the fourth audit](audit-fourth-round.md): the core; the clients; the operator's tools | 4, 8 and 10 |
| The audit's households, with cuts and a restore; a test that had been changed | 2 and 1 |
| The cures for boxes, half-failed nodes and pauses | 4 |
| The cures for the gateway | 2 |
| The cures for ingest, the catalog, the members and `status` | 10 |

About half of the last 16 were made by the cure that they tested. The cures for those have had no further tester, and neither has the limit on an access node's processor time.
How ingest knows a film again has now given finds in three audits running, each in a case that the last cure had not thought of.

Two finds wanted opposite things of [a box that plays on by itself](bug-saves-after-an-outage-are-dropped.md).

## The record of clients

An independent checker judged 12 random runs with 118 faults of 22 kinds, before these cures. In 1,145 sessions, 1,004 resumes, 8,458 acknowledged saves and 326,670 decoded pictures there was no wrong,
repeated or silently dropped frame, no lost save or bookmark, and no crash. It caught all ten faults that were planted in a record. Of its 14 flags, six were slow openings on overloaded cores,
seven came in total outages, and one was a stall of 0.33 s after a cut of 0.2 s. The two ways to lose a place that this tester found came from reading the code, and not from the record.

`places` kept its rules on two fresh seeds, with 234 resumes. `households` has not yet done so since it gained cuts, a restore and a new billing key: two runs were given up for lack of processors, and two
broke rules before [their cure](bug-restore-undoes-forget.md). Those two also had the limit on screens late 26 times, and some records and resumes wrong, which starved cores may or may not explain.

## Tests that were changed

A model that had not changed them read those up to the last hour's. These are looser than they were:

- A strained node may take 7 s to admit again, for 0.1 s, since it now opens slowly on purpose.
- An HLS player with no CMCD may be saved 82 s early, for 4 s. That is the price of never saving it late.
- The test of ffplay's skip no longer makes it after 13 s of play.
- `kvod check` judges no refusal in the 2 s before a run's first fault, and counts a pause on the servers for its whole length.

`Overload.AStarvedNodeRefusesNewcomersAndRecoversByItself` passes on its seed and fails on about half of the others. One constant of the processor limit was chosen by a sweep of that test, so it is no evidence for that constant.

## Tried, and did not show

Tapping skip four times a second at 6 Mbit/s, which had stalled 2.0.0 in two runs, gave no stall in two runs of 8 viewers. But 2.0.0 had none in the same two runs, so that proves nothing.
