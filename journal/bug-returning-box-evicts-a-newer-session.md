# A box that came back drove out the session that had begun meanwhile

**Found by:** A model, as an independent tester.

**How it showed.** A laptop was off the network for 10 s, and the household went on at the television with the same token. When the laptop came back, the television stalled or was driven to a peer. If they were at different nodes, both played for up to a minute.

**Cause.** The laptop's seat had been given up as lost, so the newer session displaced nothing. A node gave a screen to whoever came last with a ticket, and a report displaced only older sessions.

**Fix.** A node refuses a session that is going on if that screen has a newer one there. In the store, a session that is over 4 s old, has no seat and finds the household full of newer ones is displaced by its own report, unless that is tentative.

**Still open.** A report that has waited at a cut node bears the age at which it was made, so it looks like that of a rebooted box whose dead session a wrong clock has dated later. That one must not give way. `Household.ExpectedToFailTheLimitHoldsSoonAfter…` shows it.

**Cost.** A newer box that has died together with its node holds its seat for up to 10 minutes, and now also against one that comes back.

**Test.** `Household.ABoxThatWasOffTheNetworkGivesWay…`.
