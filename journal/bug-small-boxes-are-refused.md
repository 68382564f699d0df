# With boxes of 4 s, servers refuse viewers whom they could send to

**Found by:** A model, in a plan of Friday night. It is still open. Figures are planned.

**How it shows.** Forty servers refuse about 230 viewers with 24,746 of their 30,000 streams reserved. 1.0.0 refuses none.

**Cause.** Small boxes share less, so the night takes a tenth more streams, and no longer fits under [the room that servers keep](../docs/admission.md#the-room-for-a-failure). Much of that is for the viewers of an access node that dies, who each need a stream until they have merged again.
In the test's small night, four nodes have 3,000 viewers, and ten servers of 180 streams refuse 1,773 openings with 1,068 reserved. With the same memory on sixteen nodes, each of which needs less room, they refuse 2, though they send 1,228. With boxes of 44 s they refuse none, and nor does 1.0.0 with those of 4 s.

**Why it stays.** No cure was built. Admitting them means keeping less room, and then a node's failure stops viewers who were already watching. In a shorter plan of the full night, 46 servers refuse nobody.

**Test.** `test_servers_that_can_send_a_night_of_small_boxes_refuse_nobody`.
