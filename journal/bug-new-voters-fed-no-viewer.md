# A recording's new voters fed no viewer

**Found by:** A tester (a model).

**How it showed.** During a recording on six servers, two of its three voters were drained and stopped in turn. New voters took over, and `kvod status` passed. But the third voter's drain never ended. When that voter was killed instead, a box at the edge had gaps and was interrupted, in two runs of two.

**Cause.** `Directory::holders` names only the best three of the servers that say that they have a title. A stopped server is listed until its entry lapses, and the first voters are the three best. So access nodes asked two dead servers and one live one, and never the new voters.

**Fix.** Every server that has a live edition serves it. A film's copies are not made anew before a server's entry lapses, so films keep their limit.

**Test.** `Placement.ARecordingIsServedByItsNewVoters*` failed first. The tester's script then passed with the drain and with the kill, once each.
