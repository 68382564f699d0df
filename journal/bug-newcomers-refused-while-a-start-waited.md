# Newcomers were refused by servers that were less than half full

Found by a model, while fixing other bugs of 2.0.0.

**How it showed.** The checker's new rule on refusals failed a seed of the swarm: two newcomers were told that the service was full, on servers at 43%.

**Cause.** A server that makes one control wait a moment for a start says that it is awaited, so that newcomers do not jump the queue. Access nodes refused them on the spot.

**Fix.** Such a newcomer waits, for up to its usual 3 s.

**Cost.** On a cluster where controls wait for long, a refusal takes 3 s.

**Test.** Seed 46 of the swarm's turmoil.
