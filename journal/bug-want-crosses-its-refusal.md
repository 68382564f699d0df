# A box that had been refused got in at its next try, ahead of waiting controls

**Found by:** A model, looking for why `full-buffer-dropped-what-starts-needed` failed on 3 seeds of 24.

**How it showed.** A newcomer was admitted to full servers while seeks had waited 7 s. The policy had granted it at the priority of a failure.

**Cause.** A box repeats its Want until it is answered. One that crossed the refusal was judged afresh, and found room. The box had given up by then, but the servers had been told of its admission, and at its next try they vouched for it as a rebooted box.

**Fix.** For 2.5 s a node gives a refused session the same answer, unless the box can show that it was admitted.

**What failed, and wrong guesses.** The servers' word that a viewer waits was suspected of lapsing. A trace showed that it never did.

**Cost.** None. A box that tries two nodes at once can still be refused by one as the other admits it.

**Test.** `FullNode.AWantThatCrossesItsRefusalIsNotAdmitted`.
