# A node that had just restarted told newcomers that an empty service was full

**Found by:** A model, as an independent tester of the fixes for 3.0.0.

**How it showed.** An access node of a nearly empty cluster was killed and started again while viewers zapped. Some were refused, in 4 runs of 4.

**Cause.** After a restart newcomers yield for 3.5 s to the node's own viewers, and a newcomer that has waited 3 s is refused.

**Fix.** The time in which it had to yield does not count.

**Cost.** Such an opening takes up to 3.5 s, and a refusal then up to 6.5 s.

**Test.** `Hub.ANodeThatHasJustRestartedKeepsNewcomersWaitingButRefusesNone`.
