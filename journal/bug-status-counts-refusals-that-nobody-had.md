# `status` counted refusals that nobody had

Found by a model, as an independent tester of 2.0.0.

**How it showed.** After `kvod budget` had moved viewers to a peer, the count of refused newcomers went on rising, though all played and nobody came.

**Cause.** A homecoming that was put off was told from a refusal by whether its box had a ticket. One that was put off at once had not yet been read that far.

**Fix.** A session is taken to lack a ticket only once its box has said so.

**Cost.** None.

**Test.** `FullNode.CountsNoRefusalWhenItPutsOffAHomecoming`.
