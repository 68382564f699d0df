# Some evenings on tiny budgets still fail

**Found by:** A model, in the swarm's evenings 830010, 840030, 860003 and 860006. All are still open. Figures are simulated.

**Boxes that lie.** In 830010, 21 boxes that share one stream begin to claim false places. Their own pictures starve, so they flee, and each flight is an adoption at yet another place. In ten seconds three servers of 30 streams go from 15 each to 30.
A failure, or a storm of reboots, then finds no room. A node cannot tell such a flight from a real one, and each liar takes no more than a stream or two. No cure was built. Nodes would have to tell each other whose flights to doubt.
In 870149, 13 liars do the same to three access nodes of 51 streams, and viewers then cannot leave one that loses 30%. With honest boxes it passes on three seeds of three.

**A cold start on tiny buffers.** In 840030 each node has 53 s of synch buffer for 50 viewers, whose lines lose 9%. After all three restart, blocks are dropped before their repair is asked for, and a quarter of what the servers send is fetched again.
Not asking a second holder for a block that the first is about to send took a fifth off the violations, and cured no seed, so it was not kept. Admission keeps 0.9 s of buffer for each feed, which is enough only for steady play.

860003 is the same, with 36 s for 37 viewers, and a crowd that reboots 10 s after the restart. Its film's three servers of 30 streams are still full then, and some boxes wait up to 10 s. With 120 s of buffer it passes on four seeds of four. It has since come to pass by chance, with no cure, so it has left the test.

**An early refusal.** In 860006, as in 870195 and 880032, buffers are tiny. In the first, each node has 54 s of buffer, which is full, and sends 43 to 55 streams. A node refuses newcomers at 0.9 s for each feed, and a viewer who is merging has two feeds. The checker wants a second for each stream that is sent, so it calls some of those refusals needless.
With 80 s the seeds that we tried pass. Counting fewer feeds would admit more to the very buffers that are too small after a cold start, so the node was left as it is, and so was the checker.

**Not a bug.** In 830008 a newcomer was rightly refused, since 49 s of buffer held 55 feeds. The checker had not counted the buffer, and now does.

**Tests.** `test_boxes_that_lie_leave_the_servers_room_for_a_failure`, `test_a_cold_start_with_tiny_buffers_keeps_its_promises` and `test_a_small_synch_buffer_refuses_nobody_while_it_has_a_second_for_each_stream`. The first and the last try several seeds, since their evenings now pass by chance.
