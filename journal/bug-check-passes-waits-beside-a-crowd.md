# `kvod check` passed long waits beside a crowd, and `kvod plan` judged none

**Found by:** A model, as an independent tester of the fixes for 3.0.0.

**How it showed.** Controls waited 36 and 70 s on nodes that sent almost nothing, and every promise was said to be kept.

**Cause.** A hub counted as full if it could not give each of its viewers a stream. That is the test for a newcomer, but a command is held back only by what a failure would really take.

**Fix.** For a command, those who play one title within a second of each other count as a stream at each node of the hub, and a paused viewer as its part of one. That comes from the history, and not from any node.
`plan` hands its waits, refusals and loads to the same judge, and checks `budget` with the same code, the servers' reserves and the work of a turn included.

**Cost.** A pause now counts on the servers for as long as it lasts, as it does in admission. `plan` does not record who sits together, so it is the more lenient beside a crowd.

**Test.** `Room.ACrowdThatSharesDoesNotFillItsHubForACommand`, and `Dockets.*`.

The checker also blamed a refusal that came a second before a run's first fault, as in the swarm's evening 820170. Its readings counted that server as down already, and so kept no room for it. It now leaves out refusals whose readings reach the fault.
