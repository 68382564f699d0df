# Two modified boxes that claim one session count as one screen

**Found by:** A model, testing the cure for boxes that pass their limit. It is open.

**How it shows.** Two boxes with one token name the same session at two nodes. The store takes them for one box that is moving, and both play.

**Why it stays.** These were worked through against the ways in which honest boxes behave. None was built.

| Cure | Why not |
|---|---|
| The node with the higher count of moves keeps the session | The boxes make up that count, and an honest one is at two nodes while it tries a peer, or checks in with one |
| Bind the session to the box's address | Honest boxes get new addresses, and some routers give another port for each node. Those would be displaced as they went home |
| Displace a session that two nodes have both held for 30 s | It is safe for honest boxes, but a modified one leaves and comes back every 25 s |
| Add up the time that nodes have served it | Each report would have to count once, which no other report needs. And a displaced box may begin a new session every minute |

Nor would any of them bound the screens. A box that is admitted has the title's key, and can hand it and its groups' addresses to others, which need no session to listen.

**Test.** `ModifiedBox.ExpectedToFailTwoThatClaimOneSessionAreOneScreenTooMany`.
