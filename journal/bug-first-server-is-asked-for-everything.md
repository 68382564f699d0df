# A node that returned ordered everything from one server

**Found by:** A model, in simulated evening 810116.

**How it showed.** A lone node was cut off for 10 s. For 6 s after its return one of three servers was full while the others were under half, and a few boxes had gaps for as long.

**Cause.** One link came up 4 ms before the other two, and in that time the node ordered over a hundred feeds. The one server granted all that its budget held. A picture that cannot wait builds its lead from the server's spare, and none was left.

**Fix.** For 100 ms after its first link comes up, a node orders a film only once all of its holders are up.

**Wrong guess.** We first suspected the ranking of servers by load. It was right, but had only one to rank.

**Cost.** If a holder is down, film is ordered 100 ms later after a node's start or return. Of ten seeds of that evening, two failed before and none does now.

**Tests.** `Ordering.IsSpreadOverHoldersWhoseLinksComeUpOneByOne` and `LoneNode.ThatWasCutOffDoesNotOrderEverythingFromTheFirstServerThatItHears`.
