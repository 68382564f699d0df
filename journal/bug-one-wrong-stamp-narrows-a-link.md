# One wrong time stamp made a sound link seem narrow

Found by the fuzz target `node_lying_to_servers`, on one of its fixed seeds, when a change in the box shifted what that seed does.

**How it showed.** Ten seconds after the lies had ended, a server with nothing reserved had room for nobody, and a newcomer was told that the service is full.

**Cause.** One echo was stamped 1,000 s early. `UsualDelay` took it into its mean, so every later echo seemed tens of seconds late, and the
first loss then cut the link's capacity to one stream. A peer whose clock jumps would do the same.

**Fix.** A delay that is over 2 s from the usual one is no queue's, and the usual is learnt afresh. The first guess, a lease that the lies had left behind, was wrong.

**Cost.** A link whose queue holds over 2 s is not found narrow by its delay.

**Test.** `UsualDelay.OneWrongStampMakesNoLaterEchoLate`.
