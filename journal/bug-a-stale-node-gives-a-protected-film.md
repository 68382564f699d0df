# A node that missed `titles protect` gave the film in the clear

**Found by:** A model, as tester. One node was stopped during `titles protect`, and started while the store was down. `kvod watch` with an app's token saved clear frames through it,
though its peer knew. With a lone node that was cut from the store, the command exited 0 and said nothing.

**Cause.** Of two nodes that were out of touch, a box preferred one only if their refusals differed. And the command asked no node.

**Fix.** The box believes the node that takes the film for protected, which then refuses it. The command waits for every access node, as `subscriber block` does, and names those that have not heard. At first it also exited 1, which broke an earlier tester's script that protects a film beside a cut node. It exits 0, as in 4.0.0.

**Test.** `Field.ANodeThatMissedAFilmsProtection*` and `test_protect_names_an_access_node_that_has_not_heard_of_it`.

**Cost.** While the store is down, one node that missed an `unprotect` can keep apps from that film.

**Left.** The node itself cannot know, so it still serves a box that asks no peer. The only cure is to refuse every clear film while the store is out of reach, and films must start without the store.

## The servers tell it

That was wrong: the node has another source. It gives a newcomer no key until one of the title's servers has registered the admission, and servers read the catalog too.
Their answer now says when the title was protected. A node whose own copy is older refuses every token but a box's. It refuses gateways too, since it has told them that the film is clear.
So the protection holds once every access node or every server has heard. The command waits 10 s for each kind, and otherwise exits with 1.

**A first design** judged only the registration's own answer. On paper, the refused box then went to a peer, where the server vouched for it, and no registration was awaited. So the node keeps what any answer has told it.

**Tests.** `Field.NodesThatAllMissedAFilmsProtection*`, `AServerThatMissedTheEndOfAProtectionIsNotBelieved` and `test_protect_fails_if_a_server_has_not_heard_of_it_either`.

**Cost.** Apps cannot play that film through such a node, even encrypted. Beside a node that is down, the command takes 10 s.
