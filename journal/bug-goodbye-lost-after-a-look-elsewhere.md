# A goodbye is lost after a look at another gateway

**Found by:** A tester (a model), also on 4.0.0. A player read its playlist at a second gateway, and at once said `leave` at the first. Its grant stayed open, and gave film after its token had expired.

**Cause.** The look is a later session of the same viewing, and only a viewing's latest session can end it.

**Cure.** In the store, a viewer's own goodbye ends the viewing from any of its sessions, and no later session of it opens it again. A viewing that its viewer has opened anew has another date of opening, so a late goodbye does not end that.

An engineer (a model) had first judged that the store, the servers' registry and the nodes would all have to change together. But a node believes the store's word that a grant has ended, so the store's rule is enough while it answers.

**Left.** The servers still take only the close of the latest session. So while the store is silent, such a viewing can go on: `Viewing.ExpectedToFailEndsAtAGoodbyeAfterALookThoughTheStoreIsThenSilent`. The session of the look itself is not stopped, and lasts for as long as the player keeps it.

**Tests.** `Viewing.EndsAtAGoodbyeJustAfterALookAtAnotherGateway` failed before. `Viewing.ThatItsViewerOpensAgainOutlastsALateGoodbye` guards the exception. The tester's case now gets 403.
