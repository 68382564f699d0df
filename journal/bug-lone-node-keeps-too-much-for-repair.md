# A lone node refused viewers for repair that could never be needed

**Found by:** A model, running `one-neighborhood` at full size.

**How it showed.** 54 to 62 viewers were told that the service was full, where 2.0.0 refused none. A plan held 4,353 of 4,375.

**Cause.** [The room for lines that become lossy](bug-full-node-cannot-hide-loss.md) was 13.5% for each. That is the lease for one line, with three standard deviations in it. Many lines that lose a tenth take a ninth more between them.

**Fix.** The room is a ninth. The pool and the headroom cover chance.

**Cost.** None found. A node of 100 streams admits 83 for 81, and has no stall at 10% loss on six seeds (simulated).

**Test.** `test_one_node_of_5000_streams_refuses_none_of_its_share_of_friday`.
