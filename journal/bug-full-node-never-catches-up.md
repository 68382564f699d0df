# Gaps went on for seconds after the servers were back

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A full node with no peer lost its servers for 4 s, and gaps went on for more than 5 s after they returned, in five seeds of six. The same had been known of a wiped lone server, in a quarter of its seeds.

**Cause.** Rides went on through the outage, so the node counted the film that fell due as sent. When the servers returned it ordered a stream from where the rides had got to. That left each box a hole of several seconds, which was fetched a block at a time, each just too late, or patched on a second lease that full links did not have.

**Fix.** Once a feed has been broken for as long as a lead lasts, its viewers give up their rides and ask again as failovers, from the first block that they missed. Each then takes one stream, from where its picture stopped.

**What failed, and wrong guesses.** We took it for a want of spare capacity. The room that a lone node now keeps for repair only brought it to 6 seeds of 14. Starting a viewer afresh when its box renewed its request changed nothing, since by then the harm was done. A trace of one viewer's blocks showed the hole.

**Cost.** None. In fourteen seeds of `broken-feed-came-back-at-its-old-phase`, frames in gaps fell from 27,264 to 102.

**Test.** `tests/scenarios/old-bugs/full-node-never-catches-up.toml` and `wiped-lone-server.toml` beside it. Each passes on seeds 1 to 14.
