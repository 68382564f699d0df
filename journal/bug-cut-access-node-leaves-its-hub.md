# An access node that was cut from the store could not take over from its peer

**Found by:** A model, as an independent tester of 2.0.0, left it as a lead. Another model reproduced it.

**How it showed.** A node was cut from the store for longer than `gone_after_s`, and served its own viewers well. Its peer then died, and the peer's viewers had no picture until the cut was mended.

**Cause.** The cut node's entry lapsed, so the peer took it out of the hub that it tells its boxes of, and stopped counting on its room. The same mistake had been cured for servers, whose links show that they live. Access nodes have no links with each other.

**Fix.** They do hear each other's occupancy through the servers, for the hub's account. A peer whose entry has lapsed now stays for as long as it is heard there. A gateway hears no such word, so its boxes ask the cluster file's other nodes last.

A node that restarts during such a cut knows its peer from the cluster file for the first half minute, which is long enough to hear it.

A tester then showed that a lapsed node which was down at one of its peer's looks, every 30 s, was dropped until the store brought it back. So the hub's account notes whom it hears, listed or not, and a node takes back within a second any that its cluster file has.

**Cost.** None.

**Test.** `test_an_access_node_that_is_cut_from_the_store_still_takes_its_peers_viewers` and `test_an_access_node_that_was_also_down…`. `Rack.ANewBoxAlsoAsksANodeOfTheClusterFileWhoseEntryHasLapsed` has the gateway's part.
