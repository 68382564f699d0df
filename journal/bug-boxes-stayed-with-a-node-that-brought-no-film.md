# Boxes stayed with a node that brought them no film

**Found by:** A model, in an audit of simulated faults.

**How it showed.** One node dropped large packets and a second paused. The second's boxes fled to the first, and some stalled and had gaps there for over 10 s, though a third was sound.

**Cause.** They did try the third, which fed them. A box that lives on repairs renews its command, and for a round trip after that the candidate has not granted the newest command.
The box took that for a candidate that had never helped, saw that it no longer starved, and gave up the flight. Each such round also began with the paused node, and lengthened the wait for the next.

**Fix.** A flight is given up as needless only if the candidate has never granted anything. A peer that was silent or brought no film is tried last for 30 s, and one that fed the box ends the backoff.

**A wrong guess.** We meant to pad a candidate's first answer to a film packet's size. The trace showed that finding the bad node was quick, and only leaving it was not.

**Cost.** None.

**Test.** tests/scenarios/old-bugs/fleeing-to-a-grey-node.toml, and `Field.ABoxWhoseNodeFailsDoesNotTryFirstTheOneThatBroughtItNoFilm`.
