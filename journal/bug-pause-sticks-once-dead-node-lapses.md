# No pause could be ended once a dead access node had left its hub

Found by a model, as an independent tester of 2.0.0.

**How it showed.** Ten minutes after one of three nodes died, on a cluster that was two thirds full, nine viewers of nine who paused for 2 s never got their picture back.

**Cause.** The hub had shrunk, so the survivors kept room for a second failure and were over their limit. A pause lowered their exposure, and no control might raise it again.

**Fix.** A request that ends a still picture may use the room for a failure, and goes ahead of other controls. Capacity that has left the hub goes on counting for controls until the hub could bear a failure without it, so jumps are not held either. See [the hub's account](one-account-for-a-hub.md).

**Cost.** Such plays can spend some of the room for a failure. Newcomers are refused until it is back.

**Test.** `Hub.OnceANodeHasLeftItTheRestKeepNoControlWaitingForASecondFailure`.
