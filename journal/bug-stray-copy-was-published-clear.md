# A stray copy of a protected film was published clear

Found by a model, as a tester of 4.0.0. A copy beside the master became a second, clear title.

**Cause.** Two names in one command always meant two titles.

**Fix.** A mere copy of a film with terms of its own is already there. See [the design](decisions-are-stored.md).

**Test.** `Decisions.AStrayCopyIsNoWayAroundAFilmsRestrictions`.
