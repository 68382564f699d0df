# One wrong clock at a cold start lost a viewing record

Found by a model, as a tester of 4.0.0, on real processes. A node whose date was 60 days behind started before the store. A close was acknowledged, and `kvod records` had nothing for it.

**Cause.** Until it has reached the store, a node goes by its own clock. That date named the record for good, and the record was already past `records_days`.

**Fix.** The node notes each session that it dates by a guess, and holds its reports back. If the store's date then shows that the record would not be kept, it corrects the reports and signs the grant afresh, so the box carries the right name to any peer.

**Test.** `Outage.OfTheStoreAtAColdStartLetsNoWrongClockLoseOrDoubleARecord`, with clocks an hour and 60 days out either way.

**Not built.** Dating a record by the store's date less the session's age gives each report another name. Correcting every date in the span of the wrong clock would also rename sessions that truly began then, and bill them twice. Refusing viewers until the store is up breaks the promise of play without it.

**My first cure billed twice.** It corrected every error over a minute. A model that tested it found two records for one viewing, with a clock 5 minutes out: a closing save goes round all nodes while the store is down, and a peer reports under the guessed name. I had thought only of a box that moves. A name that is too old to be kept can make no second bill, so only such a name is now corrected.

**A smaller error still misdated the record.** The plan was for the store to merge the two names. I dropped it on paper: billing keys a line by its `began`, so an export that runs between a peer's report and the correction would still bill twice.
The date has to be right when it is given. So a node that has not reached the store asks each server for its date every second, and takes the middle one of those and its own (`StandInClock`).
A reading counts for 5 s, since clocks are often corrected just after a boot. `Outage.OfTheStoreAtAColdStartLetsNoWrongClockMisdateARecord` was expected to fail, and now passes.

**What remains.** Of two clocks, nobody can tell which is wrong. So beside a lone server, or before the second has answered, the node keeps its own. `Outage.ExpectedToFail*` shows that.
