# One wrong clock at a cold start lost a viewing record

Found by a model, as a tester of 4.0.0, on real processes. A node whose date was 60 days behind started before the store. A close was acknowledged, and `kvod records` had nothing for it.

**Cause.** Until it has reached the store, a node goes by its own clock. That date named the record for good, and the record was already past `records_days`.

**Fix.** The node notes each session that it dates by a guess, and holds its reports back. Once it knows the store's date, it corrects the reports and signs the grant afresh, so the box carries the right name to any peer.

**Test.** `Outage.OfTheStoreAtAColdStartLetsNoWrongClockDateARecord`, with clocks an hour and 60 days out either way.

**Not built.** Dating a record by the store's date less the session's age gives each report another name. Correcting every date in the span of the wrong clock would also rename sessions that truly began then, and bill them twice. Refusing viewers until the store is up breaks the promise of play without it.

**What remains.** A session that moves to a peer before its first node has ever reached the store keeps the wrong date there.
