# A crowd that paused kept newcomers from an idle node

**Found by:** A model, as an independent tester of the fixes for 3.0.0.

**How it showed.** Once most of a node's viewers were paused, each counted for a whole stream, though all had shared one. Newcomers were refused beside room.

**Cause.** A paused viewer counted at the mean cost of those who played, and where those were too few to tell by, at one stream. Its standby was always a whole stream.

**Fix.** A viewer's part of its stream is noted when it pauses, and is what both count. A paused crowd counts among those that may scatter, as it did while it played. So a pause hardly changes the room for newcomers.

**What failed, and wrong guesses.** Noting the node's mean at the pause fell on paper: it includes the repair leases of those who have paused already, and so rises to a whole stream again.

**Cost.** A viewer who comes to a node already paused, after a failure, still counts for a whole stream there.

**Test.** `Hub.ACrowdThatPausesLeavesNewcomersAsMuchRoomAsWhenItPlayed`.
