# `status` passed while no box heard multicast

**Found by:** A model, reading the cures for other bugs.

**How it showed.** With the plant's multicast dropped, every box took a stream of its own and `kvod status` passed. Only a metric showed it.

**Cause.** The cures for a box that joins on the wrong interface, or loses its relay, mended those causes and left the silence.

**Fix.** An access node reports `boxes_unshared` once five boxes, and over a quarter of its own, have heard none for 10 s. It is a fault if they are over half. A few homes' routers pass no multicast, and a paused node misses beacons, so neither may page anybody.

A tester then found that the new fault stopped every `drain`, since the peer had it too. A drain now passes over it, and still checks the peers' room.

**Cost.** A site that runs with neither multicast nor a relay now fails `status` once five boxes play at a node.

**Test.** `test_a_plant_that_passes_no_multicast`.
