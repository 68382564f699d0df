# Controls spent the servers' room for an access node's failure

**Found by:** A model, while mending [another bug](bug-waiting-control-takes-the-pictures-feed.md).

**How it showed.** A class scattered until the servers were full, with many living on their node's buffer. When that node was killed, one to five viewers had no picture 5 s later, in 3 runs of 10.

**Cause.** That room was kept from newcomers only, since [it had once been larger than the server](bug-room-larger-than-the-server.md).

**Fix.** It is kept from controls too, up to half of a server's budget, in the proportion of that node's streams which no other node takes. Still pictures may use it, as ever.

**What failed, and wrong guesses.** Without that proportion, 2 of 40 fresh variants of the audit's `full-and-ahead` had waits of 25 s. All its nodes watch the same three films, so a peer holds most of what a dead node did. With it, none has.

**Cost.** In that storm the longest jump rose from about 18 to 20 s, with its picture moving (simulated). The scenarios of the older bug are unchanged.
A control that is served from the buffer asks no server, so the need can still outgrow the room.

**Test.** `NodeOfAPairDiesInAStorm.AndControlsHaveLeftTheServersRoomForThoseWhoLivedOnItsBuffer`.
