# A peer that woke from a pause gave up the seat of a playing screen

**Found by:** A model, testing the cures for the limit on screens.

**How it showed.** One node was cut from the store while another was paused. After that woke, `subscriber show` listed no screen for a TV that played, and households of one played two screens for a minute.

**Cause.** The woken node read a check-in that had lain in its socket, stood in for the box, and reported it lost 4.5 s later. That report counted, since a box counted a move only when it left a peer that had answered. Every box was hit, because sessions' numbers are odd and so all began with the same peer.

**Fix.** A node drops a check-in that has waited half a second. A box counts a move when it settles on a peer after asking others. Boxes spread over the peers.

**Not taken.** Counting every peer that is tried as a move is simpler. But each move makes a report, so every session would be reported twice just as the store came back from an outage.

**Cost.** The kernel now stamps boxes' messages at a node. That was not timed.

**Test.** `Household.ACheckInThatLayInAPausedPeer…` and `Household.APeerWhoseAnswersNeverCame…`.
