# A crowd that paused kept newcomers from an idle node

**Found by:** A model, as an independent tester of the fixes for 3.0.0.

**How it showed.** Once most of a node's viewers were paused, each counted for a whole stream, though all had shared one. Newcomers were refused beside room.

**Cause.** A paused viewer counted at the mean cost of those who played, and where those were too few to tell by, at one stream. Its standby was always a whole stream.

**Fix.** A viewer's part of its stream is noted when it pauses, and is what both count. A paused crowd counts among those that may scatter, as it did while it played. So a pause hardly changes the room for newcomers.

**What failed, and wrong guesses.** Noting the node's mean at the pause fell on paper: it includes the repair leases of those who have paused already, and so rises to a whole stream again.

At first a viewer who came to a node already paused counted for a whole stream. A tester restarted a node under a paused crowd of 120, which then held 120 of the servers' streams from everybody. Such a viewer now counts as sharing with those who are paused at the same place.

**Cost.** A crowd that scatters when it plays again takes more than it counted for, and has the room for a failure for that.

**Test.** `Hub.ACrowdThatPausesLeavesNewcomersAsMuchRoomAsWhenItPlayed` and `Hub.ACrowdThatComesPausedFromAnotherNodeCountsAsOneThatPausedHere`.
