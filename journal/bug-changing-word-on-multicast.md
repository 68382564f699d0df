# A box could be restarted at a failover's priority without limit

**Found by:** A model, as an independent tester of 2.0.0, left it as a lead. Another model reproduced it.

**How it showed.** A box that said in turn that it did and did not hear multicast was restarted at each word, hundreds of times a second, ahead of other viewers' controls. No real box does that.

**Cause.** Each change refiles the box's rides, and was outside its allowance of 5 commands a second.

**Fix.** The change back to multicast spends from that allowance, and waits for a later word if there is none left. Losing multicast is still heeded at once, since the picture depends on it.

**Cost.** None.

**Test.** `Node.ABoxThatKeepsChangingItsWordOnMulticastIsRestartedNoFasterThanItsCommands`.
