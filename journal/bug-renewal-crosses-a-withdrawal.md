# A viewer who renewed just in time was recorded as not allowed

**Found by:** A model, with the audit's `households`.

**How it showed.** In the audit's households, a box took a token of the new billing key a second before its node dropped the old one. It played on and quit, and its record said `not_allowed`.

**Cause.** The node had not yet heard the new token, stopped the session, and wrote that as the record's final end.

**Fix.** As for a displacement, the node takes such a session only for lost. A box that does stop gives the reason in its own last word.

**Cost.** None.

**Test.** `Household.ARenewalThatCrossesTheOldKeysWithdrawalLeavesATrueRecord`.
