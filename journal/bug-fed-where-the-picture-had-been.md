# A picture that had waited was fed where it had been

**Found by:** A model, in simulated evening 810116.

**How it showed.** A lone node was cut off for 10 s. Up to 13 s after it was back, with room everywhere, boxes of 300 s stalled and showed a gap.

**Cause.** After its longest stall a box goes on in a gap, and asks for film afresh. Its node took the picture to stand still until that was granted, which here took 5 s.
A box's word may move its picture forward by only a second, so the node stayed 4 s behind. The box played from what it held, and when it came to a hole its asks were ignored as too early.

**Fix.** While such a request waits, the node notes how far the box says it has come, up to the time that has passed, and feeds it from there.

**Later.** The evening then failed [in another way](bug-first-server-is-asked-for-everything.md).

**Also.** A starved node now recovers within 8 s on 12 seeds of 12 of `Overload.AStarvedNodeRefusesNewcomersAndRecoversByItself`, which is simulated.

**Cost.** One look-up for each message of a box.

**Test.** `Failover.APictureThatWentOnInAGapWhileItWaitedIsFedWhereItIsNow`.
