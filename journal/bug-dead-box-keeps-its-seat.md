# A box that dies with its node keeps its screen for ten minutes

**Found by:** A model, reading the manual against the promises. It is open.

**How it shows.** A household may have two screens. The newer loses power together with its access node. A third is switched on, and the oldest is displaced, though only two are playing.

A tester then found a second way, which the cure for a box that comes back has opened. A laptop's line drops, a TV takes its screen, and the TV dies with its node. The laptop comes back, and gives way to the dead session. We kept that cure, since without it a returning box stalls a live TV with no fault at all.

**Cause.** A node reports a silent box as lost after 4 s. If the node is dead too, only the seat's lease ends it, and that is 10 minutes so that most reports cost the store no write.

**Why it stays.** A shorter lease costs a write for each session that much more often, and would free live seats in every outage of the store. Freeing the seats of a node that has lapsed would do the same for a node that is only cut from the store. Neither was built.

**Test.** `Household.ExpectedToFailAScreenThatLosesPowerWithItsNodeFreesItsPlace`.
