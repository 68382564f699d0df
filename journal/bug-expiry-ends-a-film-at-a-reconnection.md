# A token that expired during a film ended it at the next reconnection

**Found by:** A model, as an independent tester of the clients.

**Cause.** The gateway checked the token before it looked at the pass, for the page and for HLS.

**Fix.** With a pass that holds, a token counts for as long as it would for a box that has a ticket.

**Cost.** That one film can be opened again on that screen for 12 hours from its start, though the token has expired.

**Test.** `test_a_viewing_whose_token_has_expired_goes_on_after_a_restart` in tests/test_viewings.py.
