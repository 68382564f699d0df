# Tokens crossed the network in the clear by default

**Found by:** A model, reading the manual, which admitted it.

**How it showed.** A gateway with no certificate served any machine by HTTP, and every gateway did by RTSP. A listener could take a token from the first request.

**Cause.** Only the admin password was held to TLS or the same machine.

**Fix.** `Services::takes_tokens_by` holds both ports to that rule, unless the entry has `clear_tokens = true`. A refusal cannot call back a token that a player has sent already.
What it does is keep such a deployment from ever working. The page is refused too, so the token in its link's fragment is never sent.

**Cost.** RTSP from other machines, and a proxy on another machine, need the setting. A proxy on the gateway's own machine is trusted to have ended TLS.

**Test.** `test_a_token_is_taken_in_the_clear_from_another_machine_only_if_the_entry_says_so`.
