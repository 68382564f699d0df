# A relay that was cut only from the boxes stayed in use

**Found by:** A model, in a review of network faults.

**How it showed.** The boxes heard none of that relay's groups, and took unicast for as long as the cut lasted, though the standby could have served them.

**Cause.** A sender left a relay only when the relay stopped answering the sender.

**Fix.** Every process reports to every relay each second, so sound relays are in touch with equally many. Each receipt now says how many, leaving out those who report that they get no answers.
A sender uses the standby while it reaches clearly more than the primary. A cut of under a fifth of the processes may go unseen, so that one bad line cannot move a relay's whole load.

**Cost.** None: the figure fits in spare bits.

**Test.** `Overlaid.ASenderLeavesARelayThatIsCutOnlyFromTheMembersEitherWay`.
