# A hub with one large street and one small one refused viewers beside an idle peer

Found by a model, as an independent tester of 2.0.0.

**How it showed.** 981 refusals, with 216 of 290 watching. In `crowd-scatters-on-one-node`, controls waited 25 s beside two idle nodes.

**Cause.** Each node had a fixed, equal share of the hub, as if every peer were full.

**Fix.** See [the hub's account](one-account-for-a-hub.md).

**Cost.** Two short messages a second from each node to each peer.

**Test.** `tests/scenarios/hard/big-street-small-street.toml` and `crowd-scatters-on-one-node.toml` beside it.
