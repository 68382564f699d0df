# Boxes stalled or resumed late in a rush on a lone node

**Found by:** A model, in the swarm's evenings 810164, 820281 and 830198.

**How it showed.** When 146 boxes rebooted in a second, a few stalled just after their first pictures. When a node came back after 30 s, the last of 177 boxes resumed over 5 s later.

**Causes.**

1. On the plant a rebooted box counted as a picture that cannot wait, so it began with no start, and built no lead while the link was full. Servers had been told otherwise already.
2. Each box of a crowd is sent its first film alone, at normal speed, so they start in waves as long as that film. It was a lead from the moment of the grant, though such a picture begins about a second later.

**Fix.** A rebooted box waits up to a second for a start. A stopped picture that has had to wait is sent 0.4 s less, which is what any viewer may give up of its lead.

**What failed, and wrong guesses.** With no bound on that wait, the 4,375 boxes of `power-back` took 11 s (planned). Holding controls back while the plant is short of spare did nothing for the first. For 830198 we let boxes board their crowd's stream with no start: all of four seeds still failed, and with the plant overdrawn for it three had hundreds of violations.

**Cost.** When a whole neighborhood reboots, first pictures come about a second later (planned).

**Tests.** `old-bugs/rebooted-boxes-started-with-no-lead.toml` and `lone-node-came-back-in-two-slow-waves.toml`. The first passes on six seeds, and `test_a_neighborhood_that_reboots_at_once_has_its_pictures_within_5_seconds` holds the bound. The second has little margin, and has failed about one other seed in ten.

**Still open,** as `test_an_evening_with_a_rush_on_a_lone_node_keeps_its_promises` shows. There 331 boxes on lines that lose 9% return to a node of 220 streams, which sends at 95% of its budget throughout. Only a crowd that shared its first film too would fit.

Evening 860044 is a small case of that. A node of 30 streams has admitted 35 viewers, since 30 were a crowd. Most of those scan away, on lines that lose 9%, and the node then loses its large packets for 3 s. Gaps go on for over 5 s after that on 6 seeds of 10, and on none with 60 streams.
`test_a_full_lone_node_serves_a_scattered_crowd_soon_after_it_returns` shows it.
