# A node that restarted beside a dead peer kept half its budget from controls

**Found by:** A model, as an independent tester of the fixes for 3.0.0.

**How it showed.** Controls waited 36 s on a node that had half its budget free.

**Cause.** A peer that had never been heard was taken to be just like the node itself, for good. And a node that restarted after the dead one had left the directory did not know that it had ever been there. Either way it kept the room for a failure a second time.

**Fix.** Three seconds after a node has reached a server, a peer that has not spoken counts as a silent one. Nodes tell each other what capacity the hub had when it could last bear a failure.

**What failed, and wrong guesses.** Passing on the capacity that was *lost* fell on paper: the dead node itself would inherit its own loss when it came back.
The loss was also forgotten too soon, whenever the viewers of a restarting node were guests and so counted for nothing. It now stands until a newcomer's test passes.

**Cost.** None. If every node of a hub restarts after one has left the directory, they are a smaller hub and keep room as one.

**Test.** `Hub.ANodeThatStartsBesideADeadPeerKeepsNoRoomForIt` and `Hub.ANodeThatRestartsLearnsFromItsPeerThatAThirdHasLeft`.
