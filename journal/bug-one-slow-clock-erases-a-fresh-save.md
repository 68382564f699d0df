# One node's slow clock erased fresh places and records

Found by a model, as an independent tester of 2.0.0.

**How it showed.** What was saved through a node whose date was 60 days behind was erased at the next sweep.

**Cause.** The members agreed on the present, but each save and record was dated by one access node.

**Fix.** Nodes follow the middle of the members' clocks, in `AgreedClock`, and date both by that.

**What did not work.** The dates that the members write for expiry are up to 17 minutes old, so each guard is asked instead.

**Cost.** Three TLS connections from each access node every 10 s. A node that has never heard two clocks agree saves nothing, and dates its records by its own.

**Test.** `AgreedClock.NoOneWrongClockDecides`, `test_one_nodes_wrong_clock_dates_nothing`.
