# A viewing that played in an outage was taken for unplayed

**Found by:** A model, as tester of [the fix that caused it](bug-unplayed-viewings-outlive-their-token.md).

**How it showed.** With the store down, a DASH app took 10 s of film and paused. The store returned, and the film was retired. A minute later the app got 403, though the viewing was billed.

**Cause.** Only a box's saves brought a grant to the store, and a box gives those up 5 s after its close. The node's report waits for as long as it takes. So there was a bill and no grant, and no grant means unplayed.

**Fix.** When a session's last report is answered after more than one try, its node stores the grant too, with its end if the box told of one (`LateGrants`).

**Not built.** A grant with every report would be a second write each minute for each session. Taking the record as proof of play would be a third read at a return, and a record does not name its viewing.

**Cost.** One more write for each last report that was repeated. These use only what the reports leave of each round. A node that restarts during the outage loses the grant with the report.

**Test.** `Viewing.ThatPlayedOnlyWhileTheStoreWasDownOutlastsItsLicenceUnlessItWasClosed`.
