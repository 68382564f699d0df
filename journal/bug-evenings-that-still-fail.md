# Two evenings on tiny budgets still fail

**Found by:** A model, in the swarm's evenings 830010 and 840030. Both are still open. Figures are simulated.

**Boxes that lie.** In 830010, 21 boxes that share one stream begin to claim false places. Their own pictures starve, so they flee, and each flight is an adoption at yet another place. In ten seconds three servers of 30 streams go from 15 each to 30.
A failure, or a storm of reboots, then finds no room. A node cannot tell such a flight from a real one, and each liar takes no more than a stream or two. No cure was built. Nodes would have to tell each other whose flights to doubt.

**A cold start on tiny buffers.** In 840030 each node has 53 s of synch buffer for 50 viewers, whose lines lose 9%. After all three restart, blocks are dropped before their repair is asked for, and a quarter of what the servers send is fetched again.
Not asking a second holder for a block that the first is about to send took a fifth off the violations, and cured no seed, so it was not kept. Admission keeps 0.9 s of buffer for each feed, which is enough only for steady play.

**Not a bug.** In 830008 a newcomer was rightly refused, since 49 s of buffer held 55 feeds. The checker had not counted the buffer, and now does.

**Tests.** `test_boxes_that_lie_leave_the_servers_room_for_a_failure` and `test_a_cold_start_with_tiny_buffers_keeps_its_promises`.
