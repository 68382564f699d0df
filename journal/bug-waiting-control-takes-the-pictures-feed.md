# A box that moved while its control waited lost its picture

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** First as a stall of 0.7 s, on real processes with full servers. Then, in simulation, a node was killed while a class's jumps waited for servers: 9 to 23 of 120 viewers had no picture 5 s later, and some never got one.

**Cause.** A box tells its new node both its picture and its waiting control. Unless the node had the picture's film in hand, the control overtook that request and took its priority. So jumps spent the room for a failure, and one that was denied left its viewer with no film, though the picture could have shared a stream. A viewer who was displaced within a node was treated the same.

**Fix.** The control is put aside until the picture has its feed, and then waits as any other does.

**What failed, and wrong guesses.** Putting it aside for good broke turmoil's seed 319: a picture that could get no server stood for 7 s, while its seek was to film that the node held. So after 2 s, when the picture has stopped anyway, the control takes over.
The first scenario had the class on all nodes, and passed: each peer held its film already.

**Cost.** Such a viewer takes two starts, where it took one. With [the servers' room](bug-controls-spend-the-servers-room.md), `resume` holds on 15 runs of 15, where it held on 1 of 10 (simulated). Six still had a few stalls after the 5 s, since servers that are full to the last stream cannot rebuild leads. That [has been cured](bug-controls-take-a-dead-nodes-streams.md).

**Test.** `NodeDiesInAStorm.AndPicturesGoBeforeTheControlsThatWereWaiting`.
